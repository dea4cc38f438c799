# Open: a flood of handshakes delays new connections

**Found by** a model that compared the documents with the promises.

**Symptom.** Without a token, many new or stalled TLS connections delay those of honest sites. [The
public port](public-port.md) has the measurements and the failed attempts.

**Cause.** A handshake precedes the token, so all new connections share one budget.

**Fix.** None. Before the handshake, only the source address tells clients apart, and no limit may
depend on it, because sites share addresses. A proof of identity before the handshake would exclude
released SDKs and curl.

**Tests.** `test_stalled_anonymous_connections_do_not_delay_a_new_one` in
`tests/server/test_failure_isolation.py` is expected to fail.
