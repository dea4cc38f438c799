# A site that had to pass several silent nodes lost its round

**Found by** a model that tested the changes for speed on real nodes.

**How it showed.** Four of nine nodes were paused during an upload. The SDK resumed after 74 s, and the round closed after 61 s.

**Cause.** The SDK asked one other node whether the gateway was gone, and waited 30 s if that was paused too. Each further
node cost 12 s or more, because the timeout grows. The close waited for the longer of 60 s and 10 s per node.

**Fix.**

- After two failures that each took a timeout, a call sends `/readyz` to the other nodes, and continues at the first ready one (`client/network/readiness.py`). The probes start in the token's order, within 2 s. This replaces the simultaneous probes near a call's deadline.
- An upload whose gateway is silent finds a node to ask in the same way.
- The close adds the failovers beyond the first to the 60 s for a retry.
- Nodes that give no report count at most three times, so [a silent region](close-adds-delays-by-cause.md) delays a close by 30 s instead of 90 s. Nodes with a hung worker can pass a probe, so those that report a fault still count each.

| Four of nine nodes paused after the first chunk; one run each | From the pause to the receipt |
|---|---|
| Before | 75.4 s |
| After | 14.3 s |

**Rejected, without a measurement.**

- Asking the other nodes in turn, as the report proposed. Eight paused neighbours would still take over 16 s.
- Probing after the first timeout. A national round has hundreds of single timeouts on saturated links, where the probes would add handshakes and could send sites to another region.
- `/healthz`. A node that is cut off from its peers answers it, and then holds the request for 5 s.

**Cost.** A client without these probes, such as the SDK of 0.5.0, can still need more than the 30 s. That release's close waited 10 s.

**Tests.** `test_call_waits_at_only_two_nodes_that_do_not_serve`, `test_loss_of_the_gateway_is_found_behind_silent_fallbacks`,
`test_site_of_a_silent_gateway_has_time_to_pass_the_other_silent_nodes` and `test_failovers_add_to_the_delay_of_uploads`.
