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
