# Where a national round's time goes

## Release 0.5.0

These are prototype measurements, **measured on 9c76ab69** with throwaway tracing. One cluster ran seven rounds of
`benchmarks/round.py remote --national --close-by command --pause-seconds 55`: 27 servers of 8 cores in three regions
70 ms apart, and 36 load machines. Each round closed 2 to 5 s after its last receipt. All 42,000 uploads got a receipt,
and each version equals the reference in 472,320 cells.

The machines were virtual, and their network was a tunnel that used their cores. Links carried 97 to 339 MB/s each way
(mean 227), and disks 223 to 388 MB/s. From round 2 on, other tenants took one to two thirds of some server's CPU time.

### The limit

| Figure | Limit | How it is counted |
|---|---|---|
| Teacher wait | 8 s | 310 core-s on 216 cores (1.4 s), a few round trips of the quorum (0.5 s), a patch of 6.7 MB at 10 Mbit/s (5.4 s), and its verification (0.4 s). The servers' links need about 5 s for all patches, in parallel with that |
| Teacher wait of version 1 | 26 s | 1,400 core-s with the scan (6.5 s), the round trips, 22.3 MB at 10 Mbit/s (18 s), and a verification of 1.2 s |
| Burst | 43 s | Each server receives 3.3 GB from sites and 6.6 GB of fragments at 227 MB/s. Its disk needs 22 s |

### Round 3: no injected fault, and a teacher wait of 25.8 s

Seconds count from the burst's start for the uploads, and otherwise from the close. The shares are of all servers' cores,
until the 90% mark. *Other tenants* is steal time.

| Phase | Half | 90% | Last | Computing | Network | Disk wait | Other tenants | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Uploads, by site (99%: 85) | 44 | 72 | 91 | 43% | 7% | 4% | 11% | 35% | Another node relayed their chunks to a slow gateway. Before that, the links ran at 75% of their rate |
| Statistics, by server | 2.3 | 2.8 | 14.2, repeated elsewhere | 21% | 2% | 0% | 3% | 73% | There are only 45 jobs of 1 s for 216 cores, and then their distribution |
| Shards, by server | 5.1 | 6.5 | 15.8 | 42% | 2% | 0% | 3% | 53% | A server that was slow in the burst had not cached 77% of its rows. The cluster was 88% idle in this tail |
| Publication | | | 16.2 | | | | | | |
| Downloads, by site (99%: 25.3) | 19.7 | 22.2 | 27.6 | 20% | 7% | 1% | 8% | 64% | The servers' links were full at 294 MB/s, and sites with 10 Mbit/s shared them with the fast ones |

### All rounds

| Round | Condition | Receipts: half, 99%, last | Shards: half, 90%, last | Teacher wait |
|---|---|---|---|---|
| 1 | Version 1, of 22.3 MB | 44, 67, 77 | 31, 32, 32, after a scan of 19 s | 63 |
| 2 | No fault; a patch of 2.8 MB | 51, 93, 109 | 6.2, 6.8, 31 | 36 |
| 3 | No fault | 44, 85, 91 | 5.1, 6.5, 16 | 26 |
| 4 | No fault | 64, 137, 149 | 6.4, 8.1, 13 | 24 |
| 5 | One node killed before the burst | 66, 212, 227 | 323, 334, 350 | 361 |
| 6 | Three more killed just after the close | 66, 118, 127 | 9.0, 10, 24 | 38 |
| 7 | Those four stay dead | 58, 128, 154 | 9.1, 11, 21 | 34 |

Round 6 was meant to lose a region, but six of its nine fault scripts had ended during the outage of round 5. Another
cluster ran one unchecked round of 19,428 sites and 200,000 images. Half had a receipt after 71 s and all after 178 s,
version 1 was published 28 s after the close, and its teacher wait was 39 s.

### What it showed

1. **One slow server made the tail.** Its shards took 5 to 12 times as long as the median's, because it read them from
   its disk in its main process. No node took them over, and in rounds 4, 6 and 7 it was also the coordinator.
2. **The slow uploads were relayed ones,** at 10 to 100 kB/s. Of the 90 slowest traced uploads of rounds 2 to 4, 78 had
   changed nodes within one attempt.
3. **The exclusion of a dead node stopped all receipts** for 62 s in round 5, in which sites got 1.5 million answers of
   503, and for 14 s in round 7.
4. **Coordinators cancelled each other's collusion scan** 17 times in round 5, which cost five minutes.
5. **The servers sent 1.25 to 1.31 times the needed teacher bytes,** including the repeats of the busy sites.
6. **Probes outnumbered the work:** round 3 had 106,000 progress requests for 68,000 chunks, and 50,000 polls. Rounds 1
   to 4 logged 313 verdicts of an unreachable peer, although no node was down.

## The first run of the new code: the question

The changes since then act only with unequal machines, real links and gigabytes per node, which one machine lacks.

1. Is a server with a third of its CPU found, and no healthy one, while all lose some time to other tenants?
2. Which phase has the longest tail now, with and without that server, and what do the servers do meanwhile?
3. Does a node that dies during a scan, and is excluded during the next burst, still cost minutes?

The goal is defined on 27 servers of 8 cores, and fewer cannot store a round without a region. The sites get 48 machines of 2 cores,
because the 36 above received 188 MB/s each, which is near their links' rate. The check gets one machine of 8 cores.

## The first run of the new code: results

Commit 51229915 had the first versions of the CPU verdict, the caching during the burst, the faster statistics and the
failover of uploads. It had no change to the downloads or the scan. Links carried 131 to 508 MB/s (mean 321), so these
machines were faster than those above, and the rows do not compare directly. Each round had all 6,000 receipts, and each
version equals the reference in 472,365 cells. The run cost 106 core-hours.

| Round | Condition | Receipts: half, 99%, last | Statistics | Shards: half, 90%, last | Publication | Teacher wait |
|---|---|---|---|---|---|---|
| 1 | Version 1, of 22.5 MB | 44, 64, 72 | 1.5 | 35, 35, 36, after a scan of 26 s | 40 | 66 |
| 2 | No fault; a patch of 2.9 MB | 44, 87, 91 | 1.3 | 2.6, 3.9, 5.6 | 6.0 | 10 |
| 3 | From here on, node 1 has a third of its CPU; 6.6 MB | 43, 73, 78 | 1.2 | 2.5, 4.2, 6.5 | 7.2 | 16 |
| 4 | Node 5 died in round 3's scan, and is excluded in this burst | 41, 79, 89 | 1.3 | 3.5, 9.9, 11 | 11 | 20 |
| 5 | The rest of their region is killed at the close | 43, 67, 78 | 3.1 | 21, 25, 28 | 29 | 40 |

1. **Slow servers need no injection.** Other tenants caused 19 verdicts besides the two on node 1, which was found 5 s
   after its slowdown. Several servers were slow at once and in turn, so a design for one lasting straggler is not enough.
2. **The dead node cost 4 s instead of 335.** The scan in which it died took 20 s, and its exclusion interrupted the
   receipts for 5.1 s. Sites got 16,000 answers of 503, against 1.5 million.
3. **The shards still had a tail of 3 to 7 s,** and took 25 s after the lost region. Version 1's selection took 20 s.
4. **Nodes still took healthy peers for unreachable** 107 times in three rounds: 84 after a late status, and 23 after
   retransmissions.

I sampled the tunnel's outer interface, which counts only the sent bytes.

## The second run: the question

1. What do the changes gain against 9c76ab69 on the same machines, in three rounds each with a slow server?
2. Do the later changes to the downloads, the scan and the standbys' copies work at full size?
3. What do a node that dies in a scan, and a region lost at the close or at the peak, cost now?

The servers are as above. The sites' machines get a third core, because the downloads now arrive in smaller reads.
4. Added after round 4, in which a displaced verdict made the tail: do four verdicts that are never displaced remove it?
