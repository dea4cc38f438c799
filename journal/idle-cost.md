# What an idle cluster costs

## Problem

27 idle nodes of 5471d7c used 3.1 cores, and the goal is a third of that. During a round's window
each node made two linearizable reads per second, and each read is a message to every voter.

## Changes

1. **The nodes take turns** (`server/scheduling/quorum_probe.py`). A cluster of over three nodes makes
   four reads per second in all. A node whose read stalls for 0.3 s tells the others, and they then
   read as before for 5 s. So do all nodes after a change of the peers. An outage's start is now
   known to a second instead of half a second. One probe serves all tasks.
2. **One timer tick.** Periodic steps start at multiples of 0.25 s, and the coordinator's steps have
   no short timer on the other nodes.
3. **etcd has a timer slack of 1 ms,** so that the kernel merges the wakeups of Go's runtime.

## Results

The first two tables are in ms of CPU per second, on four cores of a shared virtual machine.

| 15 nodes, one run of 30 s each | 5471d7c | Changes 1 and 2 |
|---|---|---|
| Main processes | 370 | 316 |
| etcd | 1,119 | 991 |
| Of which the leader | 147 | 90 |

**The guess that the reads were most of the cost was wrong.** After change 1, `perf` gave etcd's time
to `futex` (24%), to `usleep` in the runtime's monitor thread (22%), and to TLS handshakes (15%).
etcd 3.4 probes each peer every few seconds on a new connection, and has no setting for that. Its
cost is quadratic in the nodes, and so is that of its streams' heartbeats.

Five clusters of five nodes ran side by side, and each was measured for three periods of 8 s:

| Timer slack | `GOMAXPROCS` | etcd | Median read; write, ms |
|---|---|---|---|
| 50 µs, the default | 2 | 111, 118, 111 | 10.5; 63 |
| **1 ms** | **2** | 100, 95, 95 | 9.5; 62 |
| 50 µs | 1 | 88, 81, 88 | 9.1; 59 |
| 1 ms | 1 | 76, 80, 74 | 9.1; 62 |
| 4 ms | 1 | 74, 72, 70 | 9.5; 61 |

`GOMAXPROCS=1` would save another fifth. It was not chosen, because a page fault on a slow disk would
then stop the member's heartbeats, and one core would cap the leader in a burst. Neither was measured.

`benchmarks/idle.py --nodes 27 --seconds 12` ran alternately on a separate 32-core virtual machine,
with all three changes and the other work up to 75338157. **The goal is missed: the gain is 1.5 to
2.0 times, not 3.** etcd alone is above the goal.

| Core-s an hour | 5471d7c | 75338157 |
|---|---|---|
| All | 10,233, 9,021, 7,374 | 5,229, 5,163, 5,052 |
| etcd | 8,349, 7,398, 6,099 | 3,822, 3,825, 3,711 |
| Nodes | 1,884, 1,623, 1,275 | 1,407, 1,338, 1,341 |

## Options not built

| Idea | Why not |
|---|---|
| Only the coordinator reads | A pause of a majority that includes it would be noticed seconds late |
| A gap in the union of all nodes' reads is an outage | The loss of a region with consecutive turns would look like one |
| Ask only the local member for its leader | It learns of a lost quorum after one or two election timeouts |
| Fewer voters than nodes | It would remove the quadratic part, and break the promise for any minority |
