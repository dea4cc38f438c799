# A gateway that stalled and recovered cost a site its round

**Found by** a model that tested the core.

**How it showed.** A gateway was paused for 10 s near the deadline, and the SDK sent its upload again to another node.
The round closed on time without it. Had the gateway stayed silent, the close would have waited.

**Cause.** After the outage, the attempt looked like one that its site had abandoned.

**Fix.** When a node's own outage ends, it counts every attempt that it has, or that ended meanwhile, as
[lost](lost-attempt-costs-round.md).

**Cost.** After a node's outage of over 2 s, a round can close up to 60 s later, also for a site that had stalled by itself.

**Test.** The case `pause` of `test_close_waits_for_a_retry_whatever_the_gateway_does_next` in
`tests/faults/test_lost_time.py` failed before the fix.
