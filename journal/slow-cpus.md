# A node that is short of CPU time

In [a national run of 0.5.0](time-of-a-national-round.md), one server per round lost one to two thirds of its CPU time. It stayed gateway, holder, shard owner and often coordinator, and the round waited for it. The [slow link](slow-nodes.md) and the slow disk each had their own rule and their own reactions. Now `NodeStatus.is_fit` is the one definition, and the CPU has a verdict.

## The signal

A node reports its *available cores*: the CPU time of its own processes, plus the idle time of its CPUs less the share that the hypervisor would steal, at most its quota. Only this design was built. The others lost by reasoning, so they have no figures.

| Signal | Why not |
|---|---|
| Run-queue delay over CPU time | A node's own processes wait for each other, so the busiest healthy node looks slow. It needs load, and by then a burst's uploads have chosen their holders |
| Wall time of real jobs | The same, and processors differ by a factor of two |
| A periodic spin on all cores | It is exact, but costs every idle node about 2% |

| Case | What keeps the node fit |
|---|---|
| All nodes are busy | A node's own use counts as available |
| A smaller machine | It is slow only while it uses half of what it has, during a round |
| Nodes on one machine, as in tests | Nodes with equal machine, affinity and quota are not compared. No threshold would be safe for thousands of tests on a saturated machine |
| Competitors fill every machine | The figure then shows only demand, so a peer with under a quarter of its cores is no reference |

`experiments/slow_cpu_detection.py` found an idle node after 4.4 s under a quota, 7.1 s beside a real-time process, and 6.3 s beside two ordinary ones. With competitors on every node, it found none in 30 s (one run each). Steal time cannot be made locally; the national run below had it. A sample costs 0.9 ms, once or twice per second.

## The reaction

| Role | Decision |
|---|---|
| Coordinator and etcd leader | They move to a fit node |
| Holder | New uploads omit the node if that adds at most 15% to the stored bytes. On five nodes it would halve k, while a receipt does not wait for the slowest holder anyway |
| Gateway and teacher server | The header `Petrel-Slow-Node` makes the SDK prefer another node. A 503, as for a slow link, would lock out the sites that reach only this one |

`benchmarks/round.py local`, with three nodes of one core, 150 SDK sites and 200,000 x 20 cells. Node 0 has a third of its core. The runs alternated on a shared machine, and differ only in the verdict. Every teacher was checked.

| Seconds | Healthy | Slow, no verdict | Slow, with the verdict |
|---|---|---|---|
| Burst of round 1 | 3.9, 3.0, 4.4 | 12.1, 10.9, 8.2 | 4.0, 4.4, 6.6 |
| Burst of round 2 | 3.9, 3.9, 3.7 | 8.7, 10.0, 7.7 | 3.7, 3.9, 3.0 |
| Longest teacher wait, round 1 | 3.2, 2.5, 3.1 | 5.6, 4.9, 4.5 | 4.3, 4.0, 3.9 |
| Round 2 | 1.0, 1.3, 1.4 | 1.7, 2.1, 1.3 | 1.1, 1.4, 1.2 |

The two remaining nodes store two copies instead of three, and the one core of the sites also limits these bursts. That flatters the last column.

## Stability on real machines

I expected one slow machine among steady ones. In a national run of the first version, two machines were slow for most of 15 minutes, a third was slowed on purpose, and about ten others had episodes of steal time of 5 to 25 s. The verdict was given 21 times. Each newcomer displaced a node that had a good moment, and running uploads lost one holder after another.

I replayed the machines' samples of those five rounds through a model of the rule. The last column is the mean of the available cores of the slowest node that stayed fit during rounds; without any verdict it is 1.7.

| Window | Nodes are ranked by | Factor to displace | Slow nodes | New verdicts during rounds | Slowest fit node |
|---|---|---|---|---|---|
| 3 s | That window | 2 | 2 | 12 | 3.1 |
| 3 s | A mean over 20 s | 1.5 | 2 | 2 | 3.0 |
| 5 s | A mean over 20 s | 2 | 2 | 1 | 3.0 |
| **3 s** | **A mean over 30 s** | **1.5** | **2** | **1** | **3.0** |
| 3 s | A mean over 30 s | 1.5 | 3 | 3 | 3.3 |

On the first three rounds, a window of 10 s without a mean still gave 7 verdicts against 9, and a mean over 60 s left the slowed node fit for part of its burst. A third slow node could not be omitted as a holder. The rule was chosen on these samples, so another run may show more changes.

## Mistakes

- I counted nice time as idle. The benchmark's competitors have a nice value and a real-time policy, and would never have been found. A nice value has no effect between control groups either.
- The first limit on added bytes was 10%. With one node dead, two slow ones then exceeded it, and both stayed holders in two national rounds.
- A node dropped its verdict when it saw no quorum. An exclusion's outage of seconds then moved the work back in the middle of a burst. The callers already fall back to all nodes, so the rule went.
- The reference was first a quarter of the node's own cores, so a large machine was never slow beside small ones.

## A slow disk

Its verdict now moves data too, so it counts only after 5 s, and holds for 30 s. If a shared disk stalls, the node that measures first finds its own slow until the others have measured. Twelve nodes beside bursts of writes had two such episodes in 150 s, of 1.1 and 1.5 s.

## Not covered

- A processor that is slower, but fully available, and a shortage of under half.
- A third slow node among 27, or a second among fewer than 24.
- Competitors that would yield to the node count as taking its cores. It then gives up its work needlessly.
- An upload that a slow node has already admitted stays there.

## At full size

[The second national run](time-of-a-national-round.md) showed that the displacement of a verdict is a mistake during a round: the displaced node gets shards whose votes it does not hold, which cost 11 s of teacher wait in two of three rounds. [Its fix](bugs/displaced-node-gets-shards-without-votes.md) deleted the displacement and the mean, allows one verdict per six nodes, and raised the limit on added bytes to 25%.
