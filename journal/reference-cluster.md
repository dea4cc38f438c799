# Runs on the reference cluster

`docs/performance.md` has the current figures. This entry has those of commit cc6146f, which they
supersede, and what those do not show. Misses are in bold, and every teacher was checked.

## Realistic traffic

`benchmarks/round.py remote --realistic --rounds 4`: the SDK, a round trip of 60 ms, arrivals over
200 s, and predictions that drift. The rows list versions 2, 3 and 4.

| Figure | Goal | Measured |
|---|---|---|
| Teacher wait p99, s | 2.5 | **3.5, 5.0, 5.7** |
| The same, downlinks from 4 Mbit/s (`--limit-downlinks`), on a faster cluster, s | 7 | 1.9, 4.8, 6.1 |
| The same, the coordinator's machine destroyed within 0.7 s of the close; two runs, s | 6 | **12.9, 9.5** |
| Close to publish, s | 1.2 | **3.1, 3.5, 3.6**; on the faster cluster **1.7, 2.1, 2.1** |
| Patch, MB | | 0.03, 1.4, 2.3 |
| Upload to receipt p99, s | | 3.7, 3.9, 3.7 |
| Server CPU of a round, core-s | 450 | **820, 835, 846**, of which etcd 270 to 278 |
| Peak memory of the largest node, with its vote cache and etcd, MiB | 768 beside the cache | 1,490; the cache's share was not measured |

- The patch was still growing at version 4, so later versions may wait longer.
- Version 1 searches for each label in several passes and has no patch. Its teacher wait was 17 to
  20 s, and 44 s with slow downlinks.
- Close to publish is 0.5 to 1 s of statistics, and 0.9 to 2.4 s for the slowest owner's shards.
- After a node's loss at the close, other nodes decode its shards over the network, which took 6 to
  10 s.
- A round's CPU time includes most of the previous round's collusion scan.

## Bursts

All sites start at once, with no added round trip. The two commits ran alternately on one cluster.

| Figure | Goal | Measured | Commit 039d992 |
|---|---|---|---|
| Burst, SDK bodies (`--sdk`), s | 18 | **36.7, 36.1, 36.5** | 50.8, 48.4, 53.8, with its 8-bit bodies in one `PUT` |
| Burst, 40 MB float16 bodies, s | 30 | **51.7, 54.1, 52.4** | 65.6, 58.2, 58.4 |
| Median receipt over the burst, SDK bodies | 0.6 | 0.54, 0.57, 0.54 | 0.90, 0.88, 0.83 |
| Close to publish, version 2, s | | 2.6, 2.7, 3.3 | 4.9, 4.1, 5.3 |
| Close to publish, version 1, s | | 5.5, 5.6, 5.2 | 8.1, 4.5, 4.3 |
| Server CPU, SDK bodies, core-s | | 342, 350, 345 | 412, 385, 422 |

## Scale and idling

| Figure | Goal | Measured |
|---|---|---|
| 6,000,000 images, one run: close to publish of version 1 | 6 x that of 1,000,000 | 29 s, 4.4 x that cluster's; the burst took 166 s |
| 9 idle nodes on loopback (`benchmarks/idle.py`), core-s an hour | 600 | **995, 1,018, 985**, of which etcd about 780 |

## What went wrong in the runs

- The first run with the SDK took 85 to 110 s for a burst, twice as long as 039d992. Each of the 600
  sites first downloaded 14 MB of image IDs, which staggered their starts, and one slow machine saved
  9 uploads while the others saved 60 each. The generator now shares the IDs, and slow gateways send
  waiting uploads elsewhere (`upload-path.md`).
- The third destruction of the coordinator came 31 s late, after the publication. That round was
  healthy (teacher wait p99 3.6 s), so the row has two runs.
- The realistic rows were not alternated with 039d992, whose generator cannot drive the SDK. Its 7.1
  to 7.4 s are from other machines, with one `PUT` per site.

## Wrong guesses

- Nodes used 1.1 to 1.2 of their two cores while combining, so we suspected the scheduler. Pinning the
  two threads changed nothing: 0.23 to 0.27 s against 0.21 to 0.34 s for 28 shards on idle nodes.
  The same shards take 0.8 to 2.4 s in a round, so the time is outside the kernel.
- We suspected the 60 ms round trip of the slow first burst. Removing it changed nothing.

## 5,000 sites

Receipts per minute from the start: 89, 16, 20, 71, 263, 2,046, 1,806, 136, 1, 2. Each node saved almost
nothing for four minutes and then drained quickly, except one, which had saved 17 when the run was
stopped. Its sites never moved to another node, because it answered their probes.

The cause is not established. By reading, 555 uploads per gateway exceed the buffer budget, so each
batch spills to disk, and every upload reaches the 10 s limit on waiting, which turns shortest
remaining first into round robin. It was later reproduced on loopback and fixed (`public-port.md`).

## Noticed in the runs of d2d5102

- `node remove` said that round 3 stores its uploads "until it is published" for about 100 s after that
  round's publication. Rounds of 75 s outpaced the collusion scans, which still needed its uploads.
- On the five-node cluster, round 5's inputs excluded 223 pairs of site and finding, in five findings.
  150 were of the 30 sites that shift chosen images, and 73 were of 67 of the 510 honest sites. The
  cause is not established; the generator's sites draw their noise from shared pools.
- The benchmark's monitor could not follow an added node, and was corrected before the run. Its check
  assumes consecutive versions, so it was started at version 2001 after the restore.

## Untried

| Miss | Idea |
|---|---|
| Close to publish, and a lost node | Tried since: `teacher-wait.md` |
| Burst | Leave the slowest node out of new stripes; gateway processes (`all-cores.md`) |
| CPU and idling | Fewer linearizable reads per upload; etcd's probes (`control-plane.md`) |
