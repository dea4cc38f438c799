# A region that is lost at the close

In [run 2 of the national round](national-run.md), nine of 27 nodes were killed at the close, and nothing was
published in 334 s. This entry supersedes the yielding to uploads in [scan-order.md](scan-order.md). National figures
are calculated for 88.5 GB of votes, k = 13 and 200 MB/s per node. None of these changes was timed on separate machines.

## The scan no longer yields to uploads

The plan was to keep the previous round's standby shards until its scan. The cache already did that. They had
probably never been fetched, because that round closed 12 s after its last receipt. The unscanned round also
occupies 5 to 10 GB of a node's 15.5 GB cache, which can leave no memory for the shards that the node takes over.
Each is then decoded by itself, in every attempt: 22 GB per node instead of 9.

| Option | Assessment |
|---|---|
| Fetch standby shards after the publication too | 3.3 GB per node, during the downloads. The cache stays full |
| Copy each selection to another region | About 400 MB per node, and it covers only shards that were already scanned |
| Evict the open round for the scan | The open round then decodes instead |
| **Continue the scan during uploads** | Chosen. It deletes an error type and a metric's outcome |

The next publication waits for the scan, so yielding saved no work and only moved it into the teacher wait. The scan
still waits for the downloads, and takes one shard per node at a time. It took 12 s on idle national nodes, against a
burst of 70 to 139 s. Its cost to an overlapping burst was not measured.

`experiments/lost_region.py dense` has nine local nodes, 45 sites, 180 MB of votes and a forced upload backlog, and
checks every teacher. The runs alternated on a machine whose load was five to seven times its 32 cores, so only the
bytes are precise. The second row has all changes of this entry; the others do not reduce the bytes in this scenario.

| Four runs each | Bytes that the survivors receive, per byte of a round's votes | From the detection of the loss to the publication, s |
|---|---|---|
| Before | 1.31, 1.31, 1.30, 1.31 | 14.3, 13.3, 5.7, 4.8 |
| After | 0.73, 0.77, 0.77, 0.77 | 3.9, 3.3, 2.0, 2.0 |

With cached standbys (`close`) the bytes were 0.28 before and 0.25 after, in one run each. With the loss at the peak
they were 1.90 and 1.03, including the remaining uploads. That is no gain: the number of those uploads varies.

## Smaller changes

Their gains were not timed by themselves.

| Problem | Change | Gain |
|---|---|---|
| Only the search found that a selection was lost | The attempt ends once such a node is unreachable. The other nodes keep their finished shards | The loss is found by the failure detector, instead of after the selection |
| Every part of a split tile found the same missing rows, and fetched them | One fetch per shard at a time | One decode instead of two in the test, and instead of up to five in a national tile: 7 GB instead of 35 for a node that lacks 1,000 uploads |
| Idle nodes repeated a lagging owner's shards after 3 s, reading 42 GB per owner through the same links | A takeover without cached inputs waits as long as it would occupy the links: 12 s nationally, and 1.5 s at 600 sites on nine nodes | An owner that needs less keeps the links. One that is stalled, with no cached standby, is replaced up to that much later |
| Delegation in strict rotation queued batches at the slowest node until they timed out | The node with the fewest pending batches decodes | A stalled node got none of 14 further batches in the test |
| A node cached its own 5 GB before it used the network | Both run concurrently if all slices fit | Standbys are ready after an estimated 25 s instead of 40 s |

The second and third rows are the likely causes of the 16.5 s of run 2's lagging node; that was not reproduced.
Reading from the owner instead of decoding looked 13 times cheaper, but puts 3.3 GB on one link, which takes 16 s.

## What the survivors read when the previous scan has finished

| Case | Received per survivor after the close | Time on the link |
|---|---|---|
| At the close, standbys complete | The teacher's slices | Under 1 s |
| At the close, no standby shard cached | 9.1, 6.9 or 7.6 GB, for the three regions of consecutive nodes; about 10 GB if regions alternate | 35 to 50 s |
| At the upload peak, and the round closes at its last receipt | Half of that, and 0.8 GB of later uploads, which need no decoding | 21 to 29 s |

Background repair does not compete: a node rebuilds only its own fragments, and the survivors lack none.

**The goal of 30 s therefore needs about 30 s between the last receipt and the close.** Not built:

- **Standbys by stripe.** Runs of consecutive shards cross stripes, so the first region's 14 stripes are read 31 times.
  One standby per stripe would need 5.0 GB instead of 9.1, but gives a node up to nine shards of a region instead of five.
- **Fetching during a burst** adds a third to the bytes of a burst that already misses its goal. Decoding then would
  also start whenever a busy node is wrongly taken for unreachable.

## The exclusion of dead nodes does not wait

It starts 80 to 110 s after the loss, and P8 covers nodes that have been dead for two minutes. A wait within that
promise has at most 10 s, less the restart, so it would rarely outlast a publication. An earlier start would replace
the members of nodes that only reboot. A publication after a loss at the close should now end before the exclusion.
After a loss at the upload peak the restart of etcd, 21 s in run 2, can still fall into the burst or the publication.

## A misleading measurement

The experiment first reported the slowest site, which waited 24 s although the teacher was published 3 s after the
kill. It has no delays between regions, and the SDK tells regions apart by their round-trip times. So five sites
probably had both long polls in the lost region. Real regions under 15 ms apart have the same limit.

## Named regions on real local nodes

After [the change of the shards' assignment](bugs/displaced-node-gets-shards-without-votes.md), nine nodes in three named regions,
70 ms apart, ran on five shared cores. The coordinator's region was lost, unless the table says otherwise. Other tenants took about 4% of the machine.
**In all 21 rounds, every site had a receipt of its round and a teacher equal to `Aggregator`'s.**

`benchmarks/regions.py --regions aaabbbccc --groups lost-region` has 30 sites, and its standbys may cache. `experiments/returning_nodes.py` has
40 sites, forces a backlog so that no standby shard is cached, and allows a node 20 fetched rows per second. Each figure is one run.

| Case | Program | Slowest receipt, s | Slowest teacher wait, s | Rows fetched after the close |
|---|---|---|---|---|
| Killed; partitioned, at the last receipt | Benchmark | 2.0; 1.4 | 5.2; 5.1 | |
| Killed at the last receipt | Experiment | 2.7 | 11.8 | 240, which is each lost row once |
| Partitioned at the last receipt, five times | Experiment | 2.1 to 5.6 | 10.4 to 13.0, and **21.7** once | 240 in the slowest |
| Killed; partitioned, at the peak | Benchmark | 13.1; 14.2 | 2.9; 3.4 | |
| Killed at the peak | Experiment | 16.3 | 4.6 | 0 |
| The region starts again with the burst, four times | Benchmark | 2.2 to 3.4 | 3.4 to 4.0 | |
| A whole round after 125 s without it, so that it is excluded from etcd | Experiment | 5.7 | 4.2 | 0 |
| That region starts again with the burst | Experiment | 8.8 | 5.2 | 0 |
| It returns at half of the receipts, and another is killed at the last | Experiment | Not timed | 11.8 | 198 |

The wait of 21.7 s is unexplained. That round was published as early as the others, and its first site had the teacher after 11.5 s.
The duration suggests a site with both long polls of 20 s in the partitioned region: a node that loses its quorum does not end the polls
that it holds. I traced every poll in the four repeats, and the slowest site of each had one in another region.

With nothing cached, the shards took 5.8 to 6.0 s, of which the experiment's limit explains 2 s. The rest passed in the fetches, through
the testbed's one process that delays packets. I did not separate the two, so these runs say nothing about the goal of 25 s.
