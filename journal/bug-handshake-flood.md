# Partly open: a flood of handshakes delays new connections

**Found by** a model that compared the documents with the promises.

**Symptom.** Without a token, many new or stalled TLS connections delay those of honest sites. [The
public port](public-port.md) has the measurements and the failed attempts.

**Cause.** A handshake precedes the token, so all new connections share one budget.

**Fix.** A worker alternates between its oldest socket and a round robin over the source addresses.
No limit depends on the address. A round robin alone would let many flooding addresses starve the
sites that share one; with the alternation, no socket waits for more than twice as many handshakes
as are ahead of it.

On one busy core, behind 8,000 stalled handshakes from another address, a new connection took 2.1 and
2.3 s, against 21.0 and 20.9 s before, in alternating runs.

**Open.** The connection still waits up to 3 s for a stalled one to be evicted, and a flood from the
site's own address, from very many, or of more sockets than the node has descriptors delays it as
before. Nothing else tells clients apart before the handshake, so a node cannot prefer the honest
one. A proof of identity before it would exclude released SDKs and curl. Evicting from the busiest
address at once would end the 3 s, but is a limit by address: a flood from other hosts could then abort the
handshakes of the sites behind one NAT.

**Tests.** `test_site_does_not_wait_for_the_whole_flood_of_another_host` in
`tests/server/test_failure_isolation.py`. `test_stalled_anonymous_connections_do_not_delay_a_new_one`
is expected to fail.
