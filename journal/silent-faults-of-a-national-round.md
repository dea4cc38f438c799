# Silent faults on 27 servers

## The question

The [earlier runs](faults-of-a-national-round.md) only killed nodes, whose peers then get a reset at once. One machine has neither the full links
nor the delay between regions, so it cannot answer these:

1. What does a coordinator cost that is paused at the close?
2. What does a region cost that is cut off at the peak of a burst, and returns in the same burst?
3. Does the present code survive the loss of all nodes in a burst, and a node's death in a scan?

Fewer than 27 servers cannot store a round without a region.

## The run

One cluster ran eight rounds of f0ea0d77, once each, with the workload and the sizes of the earlier runs. Node 1 had a third of its CPU throughout.
Other tenants took 9 to 11% of the servers' CPU time in a burst, and I did not measure the links. A command closed each round 3 to 5 s after its last
receipt. **Every round had 6,000 receipts, and every version equals the reference in 472,230 cells.** The later fixes of the rule, the disk probe and
the recoveries did not run at this size. The run cost 246 core-hours, a fifth of them for machines that waited for the check.

| Round | Condition | Receipts: half, 99%, last | Shards: half, 90%, last | Publication | Teacher wait | Goal |
|---|---|---|---|---|---|---|
| 1 | Version 1, of 22.5 MB | 39, 71, 77 | 21, 22, 25 | 25 | **45** | 40 |
| 2 | A patch of 2.9 MB | 38, 69, 74 | 4.7, 12, 17 | 17 | **20** | 12 |
| 3 | 6.5 MB | 34, 58, 70 | 2.8, 4.6, 7.9 | 8.1 | **14** | 12 |
| 4 | 7.1 MB | 35, 59, 66 | 3.0, 6.3, 21 | 21 | **27** | 12 |
| 5 | Node 5 is killed 6 s after the previous publication, and excluded in this burst | 48, 93, 98 | 3.2, 4.3, 7.0 | 12 | 19 | Twice a healthy round |
| 6 | The coordinator is paused for 30 s, once its own shards are done | 34, 63, 80 | 2.2, 3.1, 5.3 | 5.7 | 13 | |
| 7 | A region is cut off from the others and the sites for 45 s, after 2,100 receipts | 70, 156, 163 | 5.8, 8.8, 13 | 13 | 20 | 25 |
| 8 | All nodes are killed after about 2,750 receipts, and started 3 s later | 91, 254, 302 | 3.2, 3.9, 4.2 | 4.4 | 11 | |

### Where round 4's time went

| Phase | Half | 90% | 99% | Last | Computing | Network | Disk wait | Other tenants | Idle | MB/s in, out | Last server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Uploads, by site | 34.7 | 50.7 | 59.0 | 66.3 | 37% | 12% | 2% | 11% | 38% | 237, 181 | 18: 2% other tenants, 31% idle |
| Shards, by server | 3.0 | 6.3 | 17.8 | 20.8 | 35% | 6% | 0% | 8% | 50% | 62, 62 | 18: 2% other tenants, 48% idle |
| Downloads, by site | 23.8 | 26.5 | 27.4 | 28.4 | 16% | 9% | 0% | 8% | 66% | 9, 308 | |

The statistics were ready at the close. The limit is about 9 s.

## Answers

1. **A paused coordinator cost about 3 s.** Another node published 3.3 s after the pause, from the shards that were already combined.
2. **A region that is cut off cost no site its round,** and all its nodes were ready within 12 s after the partition ended. The receipts fell from about 100 to
   about 30 per second meanwhile, and only rose to 40 or 50 afterwards, while the region repaired its fragments.
3. **After the loss of all nodes,** no upload was saved for 41 s, and no operator was needed. Sites made 445,000 failed connection attempts in that round.
   From about 5,250 receipts on, at least three nodes reported a full disk, although each had 25 GB and an ordinary round writes 10. The last 750 receipts took
   160 s. My guess is that the interrupted attempts' bytes and the fewer holders of the first new uploads used the space; **I did not measure that.**
4. **The exclusion of one node** interrupted the receipts for 7.3 s. I had meant to kill that node in the scan, but the scan began only about 15 s later.
   The [first run](time-of-a-national-round.md) had a death in a scan.
5. **The tail of the shards is back if a verdict comes during the burst.** I had concluded from three rounds of the previous run that it was gone.
   In round 4, other tenants made two more nodes slow during the burst. Node 18, their standby for several shards, then fetched only 1,024 slices in 12 to 26 s
   beside the uploads. At the close it lacked 13,850 taken-over rows, and had not cached 31,000 of its own. It needed 19.6 s, and the median node under 2 s.
   Round 2 was alike, with 20,000 rows on node 11. I infer that these rows had to be decoded, since the uploads had dropped their owner.
6. **False verdicts** were 21 in rounds 1 to 4, against 10 in the previous run.

## What stands in the way of 12 s

Even without a late verdict, the last server ends 2 to 5 s after the median one, and the downloads need 6 s. A late verdict moves a whole shard to one
standby, whose link is full until the burst ends. The designs that would end this are to copy every standby shard in the burst, for a third more traffic, or to
spread a taken-over shard's rows over many nodes, which needs another placement. [Neither is built](shard-tail.md).

## The round of 600 sites

9c76ab69 and 5349acd8 alternated three times on an otherwise idle machine of 32 cores, with the command of the [earlier comparison](time-of-a-national-round.md#the-round-of-600-sites).
Every teacher was checked. The first run of 9c76ab69 waited 82 core-s for the host's CPUs, and the others at most 13.

| Figure, by run | 9c76ab69 | 5349acd8 |
|---|---|---|
| Teacher wait of version 1, s | 12.3, 10.4, 11.2 | 11.5, 11.5, 11.4 |
| Teacher wait of version 3, s | 2.7, 1.7, 1.9 | 1.9, 2.3, 2.4 |
| Burst of round 3, s | 27, 18, 20 | 20, 20, 19 |
| Server CPU of round 3, core-s | 313, 180, 205 | 226, 246, 232 |
| Bytes sent in round 3, GB | 23.6, 20.2, 20.3 | 23.1, 22.2, 23.7 |
| Largest peak memory of a node, MiB | 815, 826, 1,059 | 811, 815, 771 |

The median CPU time is 13% higher, and the median traffic 14%. Earlier copies of the standby shards would explain both, but I did not isolate the cause.
