# A node with a slow link

One uplink of 1 Mbit/s among five cost 3 or 4 of its node's 4 sites their round, and an etcd leader 400 ms away made the median receipt take 12.8 s (prototype measurements at 5471d7c). The figures below are single runs on four cores of a shared machine.

## The reaction

| Design | Five nodes, 20 sites with 2 MB, one uplink of 1 Mbit/s, a window of 30 s |
|---|---|
| The node refuses new uploads, and each scheduler avoids it | 3 sites missed the round |
| Also a response header that makes the SDK leave | 2 or 3 missed it; the node noticed after 11 s, and the last receipt took 75 s |
| **It counts as failed, and all its connections are reset once** | None missed it; the last receipt took 11.7 and 9.4 s in two runs |

Avoiding the node left megabytes queued for its link, and calls waited behind them. A reset discards them, and every caller already handles a failed node, so the header and the schedulers' special cases went. The node keeps its vote in etcd, and remains the last source of fragments.

Twice I thought that the reset was complete. A test's site stayed for a minute, and I blamed the workers' fragment connections. It was downloading the image IDs: the public connections have to end too.

## The rule

A node compares its links to the nearest quorum with the same figures of a quorum of its peers.

| Signal | Threshold, beside 3 times the quorum's value | Reason |
|---|---|---|
| The kernel's round-trip time | 250 ms for 2 s | It spares healthy distant regions |
| Its excess over the connection's minimum | 150 ms for 2 s | I expected a rate limit to exceed the first threshold. It gave 251 and 258 ms, and the kernel's average took 11 s to get there |
| Losses of the quorum by retransmission timeouts | 3 in 20 s | Counting every loss would blame the survivor of three restarts, or a stalled event loop |

Load must not trigger it. A busy process adds only a delayed ACK to these signals, and a slow site adds nothing. A node that moves 5 MB/s is exempt from the first two, because moving its work would saturate the next link. A congested link looks healthy without its traffic, so the node stays out for 20 s, and twice as long after each relapse.

Slow disks keep their own rule in the etcd supervisor. One rule for both was built, but its test no longer showed that etcd was not restarted, or that equally slow disks mark no node.

## Results

`benchmarks/regions.py`, with 6 nodes in three regions 70 ms apart:

| Seconds | Median receipt | Slowest receipt | Slowest teacher wait |
|---|---|---|---|
| Healthy, three rounds | 1.0 to 1.1 | 1.4 to 1.5 | 2.4 to 2.5 |
| 1 Mbit/s from the round's start | 1.4 | 13.4 | 3.2 |
| 400 ms away, after 15 s | 1.3 | 1.8 | 3.1 |
| Cut for 1.5 s of every 3 s, after 15 s | 1.4 | 3.6 | 3.2 |

## Not covered

The rule misses a rate limit above 40 Mbit/s, and one that drops packets without queueing them. A node that is short of CPU time has [its own rule](slow-cpus.md). The SDK does not compare an upload's projected end with the deadline.
