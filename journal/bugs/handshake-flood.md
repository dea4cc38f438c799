# Partly open: a flood of handshakes delays new connections

**Found by** a model that compared the documents with the promises.

**Symptom.** Without a token, many new or stalled TLS connections delay those of honest sites. [The
public port](../public-port.md) has the measurements and the failed attempts.

**Cause.** A handshake precedes the token, so all new connections share one budget.

**Fix.** A worker alternates between its oldest socket and a round robin over the source addresses.
No limit depends on the address. A round robin alone would let many flooding addresses starve the
sites that share one; with the alternation, no socket waits for more than twice as many handshakes
as are ahead of it.

On one busy core, behind 8,000 stalled handshakes from another address, a new connection took 2.1 and
2.3 s, against 21.0 and 20.9 s before, in alternating runs.

**Second fix.** That left a wait of up to 3 s for a stalled handshake to be evicted. Each worker now has
128 further slots, for addresses with under four anonymous connections. They evict nothing recent, and
cost at most 16 MiB. Behind 4,000 stalled handshakes from another address, on one worker, 15 new
connections took 0.06 to 2.5 s before, with a median of 1.9 s, and 0.05 to 0.15 s after (three
alternating runs, a load of 35 on 32 cores).

**Open.** A flood from the site's own address, from over 32 others, or of more sockets than the node has
descriptors delays it as before. Nothing else tells clients apart before the handshake, so a node cannot prefer the honest
one. A proof of identity before it would exclude released SDKs and curl. Evicting from the busiest
address at once is a limit by address: a flood from other hosts could then abort the
handshakes of the sites behind one NAT.

**Tests.** Those on floods and stalled handshakes in `tests/server/test_failure_isolation.py`. The one for the
same host is expected to fail.
