# A node without enough CPU time was declared unreachable

A model found it in the national runs. It is a remainder of [the congested node's verdicts](congested-node-blames-its-peers.md).

## How it showed

Four national rounds without a fault logged `peer unreachable` 47 times. A local burst repeats it if one of five one-core nodes keeps 5% of its core: `benchmarks/round.py local --nodes 5 --sites 240 --images 100000 --findings 10 --sdk --rounds 1 --node-cores ... --slow-node 1 --cpu-fraction 0.05`.

## Cause

I logged the evidence at each status timeout. The starved node's event loop was late by 1.3 to 2.9 s, in which it ran for under 0.05 s, and a reply needs two iterations.

1. **The only evidence of a late process was a recent fragment reply.** The starved node's workers were as late as its main process, and the gateways had stopped sending to them. Its last replies were 3 to 10 s old.
2. **The peer's own status request did not count,** although one had arrived 0.8 s earlier.
3. **Relayed contacts were read only before the query of the workers.** Once, a contact of 0.3 s was known by the time of the verdict.

I had suspected `TCP_USER_TIMEOUT`. On Linux, its 10 s do close a connection to a live reader: with a full window, reads of 256 KiB every 6 s or 12 s lost it, and reads every 1 s or 3 s did not. But only fragment connections have that option, and their loss causes no verdict.

## Fix

- Each status carries the lag of its sender's event loop: the second largest lateness of a timer in 15 s, so that one pause does not count. A status timeout does not count for four times the larger of the two nodes' lags, up to 10 s.
- If the peer's kernel has acknowledged the request, a status that the peer sent to any node in the last 1.5 s counts like a fragment reply.
- The evidence is read again after the query of the workers.
- The silence counts from the last reply, also one that came after its timeout. My first version lacked this, and so gave up a peer whose every reply took over 2 s.

A timeout that follows the exchanges' duration was rejected earlier, because a flapping link would raise its own. No link changes a node's lag. A timeout that follows the CPUs' utilization would have delayed every verdict on a busy, responsive machine.

## Result

The old and the new code ran at the same time on the same five cores. Two nodes of each cluster shared their 5% of a core with a node of the other, which is harsher than the command above. Every upload got a receipt, and every teacher was checked.

| Verdicts, one run each | Old code | New code |
|---|---|---|
| With the first version | 7 | 5 |
| With the final version | 6 | 3, none after a status timeout |

**The bug is smaller, but not gone.** Those three had the reason `connection closed`, and named one node, whose lag was 7.5 s. The 10 s of the bulk connection's probe are the likely cause; I did not trace it. No national run has tested the fix.

## Cost

A node with a lag over 0.5 s is found up to 10 s after it pauses, instead of 2 s, and such a node is as slow to find a paused peer. A killed process is found at once, as before. The first stall of over 2 s on a node without any lag is still a verdict, since it looks like a pause.

## Test

`tests/server/test_congested_peers.py`.
