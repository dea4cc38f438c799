# The national round on separate machines

## Run 1: the question

A national round stores 88.5 GB of votes 2.1 times, and one 32-core machine has neither that disk nor the
216 cores. There, 6,000 sites ran with 16,384 images on nine nodes. That leaves open:

1. Which step dominates the teacher wait when each node has 3.3 GB of votes and real links, 70 ms apart?
2. Do the timeouts and memory budgets, which were sized for 600 sites, hold at 15 times the bytes?
3. What does the loss of a region cost at that size?

The goal is defined on 27 nodes of 8 cores, and fewer nodes could not store a round without a region
(23 GB of 32 on each). Sites get 18 machines of 4 cores, and the check one of 8.

## Run 1: results

Commit 69af8529, two rounds, each closed by command. The nodes' links carried 263 to 468 MB/s where recorded,
and their disks 216 to 413 MB/s. The network is a tunnel that uses the machines' cores, and some machines lost
up to 60% of their CPU time to other tenants. **The teachers are unchecked:** the check built the sample of all
sites in one process, and ran out of its 32 GB. It now builds it by site, in its workers.

| Figure | Goal | Round 1 | Round 2 |
|---|---|---|---|
| Receipts of 6,000 | | 6,000 | 6,000 |
| Burst, s | 120 | **172** | **164** |
| Close to publication, s | 30 for version 1 | **176** | 126 |
| Of which statistics; first releases; scan; shards | | 9; 13; 115; 37 | 16; 1; none; 109 |
| Own shards of the median node; of the slowest, s | | 4.9; 37 | 2.7; 109 |
| Teacher wait p99, s | 15 | 208 | **131** |
| Teacher file, MB | | 22.3 | 2.9 |
| Written to disk for 88.7 GB of votes, GB | | 600 | not recorded |
| Uploads that moved to another attempt | | 3,897 | 4,842 |
| Retries: timeout; `not_durable`; `insufficient_storage` | | 4,110; 3,946; 0 | 154; 987; 4,377 |

We expected the statistics and the downloads to dominate. They took 16 s and 5 to 8 s. Stragglers did:

1. Every gateway drops its slowest holder as the spare, and the slowest machine is the same for all. That node
   then lacks most of its data fragments.
2. It rebuilds each from 13 others, in its main process, at 50 to 100 MB/s received. That took from the burst's
   first minute until the publication, and its reads competed with the uploads.
3. Nothing took over its scan or its shards, because it still answered. The other 26 nodes used under one core
   each for two minutes. On one machine all nodes are equally slow, so no local run had shown this.
4. Omitted findings were stored as abstentions, which made 3.97 bytes per uploaded byte. Round 1's fragments
   were still there in round 2, so disks of 24 GB filled, and three nodes lacked fragments again.
5. `round close` took about 110 s in round 2, in the screening. The cause was not established in this run.

## Dropping a spare holder

A holder was dropped after 2 s of lag. But each of 216 workers may have 32 MB in flight, and backpressure moves
all of that to the slowest holder: 69 s of lag at 100 MB/s. So in a burst the rule dropped whichever node was
slowest, and then had no spare for the next failure. Now a frame is overdue after 2 s plus the time that its
backlog, times the number of workers, takes at 40 MB/s. A hung holder's first frame is small, so it is still
dropped within seconds. The cost is that a burst runs at the pace of a holder above that rate.

A lagging holder also saw receipts before its writes, and began to rebuild after 3 s. It now waits for up to
90 s while other late writes still arrive.

## Run 2: the question

The causes of run 1 appear only where machines differ in speed and a node holds gigabytes. They have since been
changed: the rule for spare holders, the stored bytes, decoding by other nodes, and takeover of single shards.

1. Do those changes remove the stragglers, and what then dominates the burst and the teacher wait?
2. What does a region's loss cost, at the close and at the upload peak?
3. Does every receipt survive a power cut of all nodes during a burst, at a quarter of the images?
4. Are the teachers right?

The machines are as in run 1.

## Run 2: results

Commit a135b089, one run, with a window of 180 s, closed by the deadline. Links carried 61 to 425 MB/s per node
(median 312), and disks 172 to 417 MB/s. The slowest machine lost 60% of its CPU time to other tenants. Versions 1
to 3 each equal the reference in 472,140 cells. All changes came together, so the run shows no single one's gain.

| Figure | Goal | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| Receipts of 6,000 | | 6,000 | 6,000 | 6,000 |
| Burst, s | 120 | 118 | 70 | **139** |
| Deadline to close, s | 2 | 0.5 | 0.5 | 0.5 |
| Last receipt to close, s | | 178 | 56 | 12 |
| Close to publication, s | 30 for version 1 | 18.3 | 3.9 | 19.2 |
| Teacher wait p99, s | 15 with a steady patch | 58.4 | 8.9 | **29.2** |
| Teacher file, MB | | 22.4 | 2.9 | 6.5 |
| Retries after `not_durable` | | 3,414 | 319 | 3,240 |
| Server CPU per upload, ms | | 1,404 | 490 | 1,426 |
| Written to disk, GB | | 396 | 146 | 332 |
| Peak memory of a node, as the metric reports it, MiB | | 2,776 | 3,007 | 3,851 |

- **Round 2 is no steady state.** Its patch was still small, and the load machines started up to 37 s apart,
  because they were still downloading version 1. Round 1's deadline was extended, since the enrolment of 6,000
  sites with rosters took 4 minutes, at 25 a second.
- **A simultaneous start triples the cost.** Within 10 s of it, nodes took each other for unreachable, 75 times in
  round 1, mostly the three slowest. Two such holders fail every upload in flight, which is probably why over half
  of the uploads began again. We had blamed `not_durable` on the dropped spare, and its count hardly fell. The log does not say
  whether retransmissions or a late status caused the verdicts.
- **Round 3** closed while two nodes still lacked fragments. One needed 16.5 s for its shards, against a median
  of 1.5 s, and takeovers did not shorten that. Its patch then took 9 to 20 s to download.
- **The scan of a round overlapped the next burst.** Round 2's took 132 s, against 12 s for round 1's. Hourly rounds
  leave it time, so this run is harsher than a deployment.

**The lost region missed its goal by far.** Nine nodes were killed within 0.3 s of the close of round 4, which came
24 s after the last of its 6,000 receipts. After 334 s no version was published, and we ended the run.

1. Round 3's scan had yielded to the burst, and a publication waits for it. No standby had round 3's shards.
2. So the 18 nodes had to decode a third of round 3 before they could begin round 4. Each received about 150 MB/s
   throughout, 50 GB in all, which is more than the calculated 22 GB of one pass.
3. After 94 s they restarted etcd without the dead nodes, which took 21 s.
4. After 143 s the scan's attempt failed on a selection that a dead node held, and began again. A dead node's
   selections should have been discarded when it died.

We did not reach the loss at the upload peak or the power cut. The next steps, by their expected gain:

1. Keep uploads through a short unreachability of their holders, and admit a burst gradually.
2. Discard a dead node's selections at once, keep standby shards until the scan, and let the exclusion of dead
   nodes wait for the publication.
3. Repeat the run with pauses that cover the scan, to tell the cost of a lost region from that of dense rounds.

## Run 3: the question

Congested peers are now kept, the scan continues during uploads, and a missing slice is decoded once. All three
matter only with real links, unequal machines and gigabytes per node, which one machine cannot give.

1. What is the steady teacher wait, when pauses cover the scan and the downloads?
2. Does a simultaneous burst still restart uploads?
3. What does a region's loss cost, at the close and at the upload peak?
4. Does every receipt survive a power cut of all nodes during a burst, at a quarter of the images?

The machines are as in run 1, which is the smallest cluster that stores a round without a region.
5. Added after round 6: over 40% of the sites downloaded the patch twice. Does the fix bring the wait below 15 s?

## Run 3: results

One cluster ran rounds 1 to 6 on commit 655038b3, and rounds 7 to 10 on 45fcc829, which has the fix of the
[duplicate downloads](teacher-distribution.md). Links carried 130 to 418 MB/s (median 324), and disks 227 to 395 MB/s.
Seven servers lost 29 to 38% of their CPU time to other tenants. Each round had all 6,000 receipts, and each version
equals the reference in 472,320 cells. The run cost 244 core-hours.

Rounds were closed by command, so that a slow burst could not end the run. That took 1.2 to 1.7 s, which the teacher
wait does not include. The close came 140 s after the start in rounds 1 to 6 and 110 s after it in the others, or else after the last
receipt. The next burst began 70 to 75 s after the publication.

| Round | Burst, s | Receipts' p99, s | Last receipt to close, s | Close to publication, s | Teacher wait, s | File, MB | `not_durable` |
|---|---|---|---|---|---|---|---|
| 1 | **154** | 64 | 3 | 19.0 | 50.2 | 22.4 | 0 |
| 2, starts 26 s apart | 76 | 58 | 66 | 5.4 | 13.1 | 2.9 | 0 |
| 3 | **127** | 51 | 15 | 5.4 | **15.9** | 6.6 | 0 |
| 4 | 73 | 47 | 69 | 5.6 | **15.8** | 6.9 | 0 |
| 5, a region killed 2 s after the close | **137** | 64 | 5 | 8.5 | 19.6 | 7.3 | 179 |
| 6, a region killed at the peak | 117 | 111 | 29 | 18.9 | **30.7** | 7.6 | 1,956 |
| 7 | **149** | 57 | 2 | 6.2 | **17.7** | 7.8 | 0 |
| 8 | **182** | 74 | 2 | 5.1 | **17.2** | 7.8 | 122 |
| 9 | 78 | 50 | 35 | 6.1 | **18.6** | 8.4 | 18 |
| 10 | 116 | 59 | 2 | 5.5 | **16.8** | 7.7 | 0 |

1. **The steady teacher wait misses 15 s by 1 to 4 s.** The patch settles near 7.8 MB. A site with 10 Mbit/s needs
   6.2 s for it, so with 5.5 s of publication and 0.4 s of verification the floor is 12 s. The 18 load machines need
   about 8.7 s to receive 47 GB at an assumed 300 MB/s each, so the benchmark is probably part of the limit.
2. **Bursts no longer restart uploads:** at most 179 retries after `not_durable`, against 3,400. But seven uploads of
   54,000 took 116 to 182 s, one or two in six of the rounds, and [their cause is open](simultaneous-burst.md).
3. **A region's loss at the close meets its goal,** with 19.6 s against no publication in 334 s. The run was kinder than
   run 2: the previous scan had finished, and a single late upload gave the standbys about a minute to fill their
   caches. So it does not show which of the [changes](lost-region-at-close.md) were needed.
   **The loss at the peak misses it by 0.7 s.** Every node had its own shards after 6 s, and the rest took 8 s more.
   The restart of etcd without the dead nodes took 9 s, and ended just before the close; during the publication it would
   have added that time. This region had been back for only 80 s.
4. **The power cut lost no receipt.** In a new cluster with 250,000 images, the three regions lost power and their
   unsynced writes within 4 s, after about 3,000 receipts. The last member served 21 s after the nodes' restart,
   without an operator. The burst took 72 s, and the teacher of all 6,000 uploads equals the reference.
5. **The fix of the duplicates did not shorten the wait,** which was our wrong guess. Requests for the patch fell only
   from about 4,400 to 3,000 to 3,500, while timeouts doubled, and the patch was 15% larger. Per megabyte, the time from
   the publication to the 99th percentile was 1.5 to 1.6 s before and 1.5 s after.

Enrolment and preparation took under 2.5 minutes, against over 4.

### What three designs have left

| Goal | Run 1: drop the slowest holder | Run 2: keep it, delegate decoding | Run 3: keep congested peers, decode once | Remaining cause |
|---|---|---|---|---|
| Teacher wait, 15 s | 131 | 29 | 16 to 19 | The patch's size on saturated links, after 5.5 s of publication |
| A lost region, 30 s | Not run | Over 334 | 20 and 31 | Shards that no standby has cached |
| Burst, 120 s | 164 to 172 | 118 to 139 | 73 to 182 | Single uploads that stall |
| Publication of version 1, 30 s | 176 | 18 | 19 | Met |

The next steps are to log the requests of any upload that takes over 90 s, to give the sites more machines, and to
shorten the statistics (2.3 s) and the shards (2.5 s).
