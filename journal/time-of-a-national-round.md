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

## The second run: results

One cluster ran 9c76ab69 with its own SDK for four rounds, and then db6c1ba1 for seven, so the two did not alternate.
Links carried 92 to 358 MB/s among all servers (mean 210), and about 280 MB/s to the sites. Disks carried 171 to 368 MB/s.
**Other tenants took 15 to 22% of the servers' CPU time in every burst,** and half or more of several servers'. From
round 3 on, node 1 had a third of its CPU as well. Each round closed 2 to 5 s after its last receipt, had all 6,000
receipts, and equals the reference in over 472,000 cells.

| Round | Condition | Burst, 9c76ab69 | Burst, new | Publication, 9c76ab69 | Publication, new | Teacher wait, 9c76ab69 | Teacher wait, new |
|---|---|---|---|---|---|---|---|
| 1 | Version 1 | 141 | 103 | 31 | 16 | 60 | 39 |
| 2 | A patch of 2.9 MB | 117 | 107 | 13 | 8.5 | 17 | 12 |
| 3 | The slow server; 6.6 MB | 132 | 102 | 188 | 17 | 198 | 24 |
| 4 | The same; 6.9 MB | 158 | 98 | 9.8 | **18** | 20 | **25** |
| 5 | The same; 7.5 MB | Not run | 99 | | 6.3 | | 14 |
| 6 | Also, node 5 died in round 5's scan, and is excluded in this burst | | 124 | | 9.4 | | 17 |
| 7 | The rest of their region is killed at the close | | 135 | | 32 | | 40 |

Round 3 of 9c76ab69 waited 149 s for the previous scan, which failed four times on the slow server. I dropped its fifth round,
and the region's loss at the peak, for lack of time.

| Figure | 9c76ab69 | New | Limit on these machines | Goal |
|---|---|---|---|---|
| Teacher wait beside the slow server, s | 20 and 198 | 14, 24 and 25 | 9: as above, but the servers' links need 6 to 7 s for 7,080 patches | **12, missed** |
| The same with a region lost at the close, s | | 40 | | **25, missed** |
| Teacher wait of version 1, s | 60 | 39 | 29, of which the links need 21 | 40, met in its one round |
| Burst without a killed node, s | 117 to 158 | 98 to 107 | 47 | **70, missed** |
| Bytes sent until the last site's download, over one file per site | 1.19 to 1.26 | 1.05 to 1.13 | The busy sites' repeats alone add up to 0.18 | **1.05, met in one round** |
| Statistics, with their distribution and commit, s | 2.9 to 4.7 | 0.6 to 1.4; 3.8 without the region | | |
| Scan before version 1, s | 19 | 8.6 | 6.5 | |
| Publication to the 99th percentile, for a steady patch, s | 10.5 twice | 6.5 to 7.8 | 6.5 to 7.5 | |
| Server CPU per upload without a killed node, ms | 1,280 to 1,510 | 1,060 to 1,140 | | |
| `peer unreachable` in rounds 1 to 4 | 508 | 47 | | 0 |
| Largest peak memory of a node after three rounds, MiB | 3,173 | 2,071 | | |

All changes ran together. The stages separate their gains only in part; each change's entry has its local measurements.

### Round 4 of 9c76ab69

Seconds count from the burst's start, or from the close. The shares are of all servers' cores, until the 90% mark.

| Phase | Half | 90% | 99% | Last | Computing | Network | Disk wait | Other tenants | Idle | MB/s in, out | Last server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Uploads, by site | 60.1 | 79.3 | 151.6 | 158.4 | 34% | 10% | 3% | 22% | 31% | 145, 110 | 1: 67% other tenants, 5% idle |
| Statistics, by server | 2.4 | 3.2 | 3.4 | 3.5 | 16% | 3% | 0% | 11% | 71% | 10, 9 | 0: 21% other tenants, 46% idle |
| Shards, by server | 5.3 | 6.2 | 9.1 | 9.2 | 46% | 3% | 0% | 10% | 41% | 12, 12 | 1: 67% other tenants, 5% idle |
| Publication | 9.8 | 9.8 | 9.8 | 9.8 | 9% | 2% | 0% | 8% | 81% | 3, 3 | |
| Downloads, by site | 14.2 | 17.0 | 20.3 | 22.6 | 15% | 10% | 0% | 17% | 58% | 2, 247 | |

### Round 4 of the new code, its worst beside the slow server

| Phase | Half | 90% | 99% | Last | Computing | Network | Disk wait | Other tenants | Idle | MB/s in, out | Last server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Uploads, by site | 59.4 | 74.7 | 84.9 | 98.2 | 35% | 11% | 2% | 17% | 35% | 179, 140 | 22: 32% other tenants, 27% idle |
| Statistics, by server | 1.4 | 1.7 | 1.7 | 1.7 | 26% | 6% | 0% | 9% | 59% | 53, 50 | 8: 4% other tenants, 49% idle |
| Shards, by server | 3.3 | 4.5 | 14.7 | 17.3 | 47% | 5% | 0% | 10% | 38% | 37, 37 | 2: 10% other tenants, 38% idle |
| Publication | 17.9 | 17.9 | 17.9 | 17.9 | 10% | 4% | 0% | 10% | 76% | 25, 26 | |
| Downloads, by site | 21.4 | 23.7 | 24.6 | 25.7 | 18% | 10% | 0% | 13% | 60% | 4, 278 | |

### Round 5 of the new code, its best

| Phase | Half | 90% | 99% | Last | Computing | Network | Disk wait | Other tenants | Idle | MB/s in, out | Last server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Uploads, by site | 59.9 | 75.4 | 87.7 | 99.2 | 35% | 11% | 2% | 15% | 37% | 167, 128 | 2: 16% other tenants, 23% idle |
| Statistics, by server | 1.6 | 2.2 | 2.4 | 2.4 | 35% | 5% | 0% | 14% | 46% | 42, 41 | 7: 10% other tenants, 44% idle |
| Shards, by server | 3.2 | 3.9 | 6.0 | 6.1 | 47% | 5% | 0% | 13% | 35% | 29, 30 | 11: 53% other tenants, 8% idle |
| Publication | 6.3 | 6.3 | 6.3 | 6.3 | 15% | 3% | 0% | 13% | 69% | 13, 13 | |
| Downloads, by site | 10.3 | 12.7 | 13.7 | 15.9 | 18% | 10% | 0% | 17% | 56% | 4, 278 | |

### What stands in the way

1. **A verdict that is withdrawn during a round makes a new tail.** Only two of 27 nodes can have the verdict, and a slower
   node displaces one. The displaced node gets its shards back, although it was no holder of the uploads so far. It then
   fetches them through its one link: 92,000 rows in round 3 and 50,000 in round 4, which took 16 s each time, while the
   median server needed 3 s. That is a regression, and it is why round 4 lost to 9c76ab69. In round 5, in which no node
   was displaced, the publication took 6.3 s. The limit of two also kept the slowed server fit for the first 65 s of round 3's burst.
   The replay that chose the rule counted changes of the verdict, but not their cost in bytes.
2. **The lost region met the same bug.** In round 7, 90% of the servers had ended their shards after 14 s. The last had
   been displaced 28 s before the close, and needed 26 s for 60,000 rows.
3. **The burst runs at the pace of the slow holders.** Until 90% of the receipts, servers received 158 to 179 MB/s, and were
   35% idle. Half of the receipts take as long as before; the gain is in the last tenth. We infer the cause, because every
   stripe spans the holders, and the slowest link carried 92 MB/s. In round 7, single uploads again took 35 s more than the 99th percentile.
4. **The downloads are at the links' rate,** so only a smaller patch shortens them. A healthy server still needs 2 s for its shards.
5. **The exclusion in round 6 interrupted the receipts for 10.8 s,** against an aim of 10 s and 5.1 s in the first run.

### Four verdicts that are never displaced

The same machines then ran three rounds of a new cluster with this prototype, and with node 1 slowed from the start. Every teacher
was checked. **It is not merged:** it came after the last full test run could start, and it only disables the displacement, which should be deleted.

| File in `server/` | Change |
|---|---|
| `slow_cpu.py` | `NODES_PER_SLOW_NODE` is 6 instead of 12. A node that has the verdict ranks before every newcomer, and keeps it |
| `upload/holders.py` | `MAX_SIZE_FACTOR` is 1.25 instead of 1.15, so that four of 27 nodes can be omitted as holders |

| Round | Receipts: 90%, 99%, last | Shards: half, 90%, last | Publication | Teacher wait | The merged code's wait |
|---|---|---|---|---|---|
| 1, version 1 | 66, 83, 101 | 17, 18, 19 | 19 | 42 | 39, without the slowed server |
| 2, a patch of 2.9 MB | 67, 79, 100 | 4.0, 4.5, 6.7 | 6.8 | 10.0 | 12, likewise |
| 3, a patch of 6.6 MB | 74, 89, 95 | 2.4, 3.4, 5.5 | 5.6 | **12.5** | 14, 24 and 25 |

All four verdicts were in use in every round, and none was withdrawn during one. No round had the tail of 16 s, and the
servers wrote 280 GB instead of 253 to 273. That is one steady round, at a time when other tenants took 5% of the CPU
time during the shards instead of 10 to 13%, so it supports the cause above without proving the gain. Two nodes that take the last
verdict at once would both keep it, so a real fix needs a rule for that.

The second run cost 391 core-hours in all.

## The round of 600 sites

9c76ab69 and b6d51e96 alternated three times on an otherwise idle machine of 32 cores, with `benchmarks/round.py local --nodes 9 --sites 600 --sdk
--distilling --rounds 3 --pause-seconds 12 --processes 14 --node-cores 0-17 --load-cores 18-31`. Every teacher was checked. Later commits were not timed at this size.

| Figure | 9c76ab69 | b6d51e96 |
|---|---|---|
| Teacher wait of version 1, s | 10.8 to 11.9 | 10.4 to 12.3 |
| Teacher wait of versions 2 and 3, s | 2.1 to 2.4 | 1.7 to 2.3 |
| Burst, s | 13 to 22 | 9 to 21 |
| Server CPU of round 3, core-s | 202 to 215 | **226 to 241** |
| Largest peak memory of a node, MiB | 696 to 851 | 742 to 821, and **1,079** once |

The times are no worse. The third round's CPU time is about 15% higher, and I did not find out which change causes that.
