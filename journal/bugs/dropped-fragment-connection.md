# A dropped fragment connection stalled uploads for 60 s

**How it showed.** A firewall can silently drop one connection while the node stays reachable. The failure detector
watches only the control and bulk connections, so an upload without a spare holder waited for the write's timeout of 60 s.

**Fix.** The calling side sets `TCP_USER_TIMEOUT` to 10 s. The kernel then closes the connection, and the outbox repeats
the frame on a new one, as it did after the loss of a worker. A request that was acknowledged before the drop leaves nothing to
retransmit, so keep-alive probes are sent every 2 s while a reply is awaited.

**Rejected, without a measurement.** A shorter timeout of the call cannot tell a lost connection from a slow disk. Permanent probes would
refresh the age of the last acknowledgement, which the failure detector takes as a sign of congestion. A limit under 10 s
would reset connections in a burst, which [delays packets by seconds](../simultaneous-burst.md).

**Cost.** Such a drop still stalls those uploads for 10 s. Two `setsockopt` calls per period with pending requests. A worker
that reads nothing for 10 s loses its connections, but its node replaces it sooner.

**Test.** `tests/server/test_dropped_connection.py` drops the packets with a socket filter, before and after the request.
