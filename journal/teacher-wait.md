# Where teacher wait goes

## The problem

On the reference cluster, teacher wait p99 was 3.5 to 5.7 s with a patch that was still growing, and 9.5 to 12.9 s with a machine destroyed at the close. Nobody knew where the time after the kernel went.

All figures are for 600 SDK sites x 1,000,000 images x 20 findings, on 9 nodes x 2 cores and 6 load machines 60 ms away. Arrivals were spread over 55 or 100 s instead of 200. Each figure is one round, the three clusters differ in speed, and the rule gained group limits between the first and the last. The nodes recorded a span for each step, their CPU use every 0.1 s, and `TCP_INFO` after each download.

## One round before the changes

Version 4 of commit b2da61f, with a patch of 2.3 MB:

| From the close, s | Step | Limit |
|---|---|---|
| 0 to 0.04 | The close reaches the mirrors | |
| to 0.38 | Findings: 0.1 to 0.14 core-s each, two or three per node | 0.15 s on all 18 cores |
| to 0.42 | The statistics are synced and recorded | |
| to 1.55 | Shards: the fastest owner took 0.44 s, the slowest 1.13 s | 0.7 s at the nodes' mean speed |
| to 1.62 | The last slices are hashed and synced; the commit | |
| to 2.55 | Half of the sites have the patch | |
| to 3.6 | 99% have it. The nodes idle for most of this second | 0.8 s for all, at 220 MB/s and one round trip |
| 0.08 more | The site applies, hashes and caches it | |

A publication costs a node about 2 core-s: 0.4 for the shards, 0.25 for its findings, 0.2 to hash and write, 0.4 in the event loop, which mostly exchanges slices, and 0.7 in the tunnel, etcd and the kernel. So the kernel is a fifth of the work, and two cores cannot publish in much less than 1 s. The process uses 1.1 cores, and 0.5 are idle.

The load generator is not the limit: its busiest process used at most half a core during the downloads. Every site still verifies its teacher, one at a time (`load-generator.md`).

**The patch settles at 4.3 MB.** `Aggregator` on the generator's sites gave 0.03, 0.9, 2.3, 3.1, 3.5, 3.8, 4.1 and 4.2 MB for versions 2 to 9, and 4.3 MB from then on. Plain TCP, with no TLS and no Petrel, needed 1.75 s (p99) to send that to 600 sites.

## Changes

| Change | Its own gain |
|---|---|
| The SDK opens a receive window of 4 MiB | Sending 1.8 MB took p50 / p99 0.28 / 0.39 s for the half of the sites that had it, and 0.92 / 1.70 s for the others in the same round |
| A code moves by multiples of 3 | The steady patch's entropy falls from 1.68 to 1.29 bits per cell. The code's distance from its center rises from 0.92 to 0.97 codes (root mean square) |
| Two differences per byte | 1.31 bits per cell in 0.5 ms per shard, against 1.46 in bytes, and 1.38 in 6.3 ms with the optimal parser. Both changes together: 3.3 MB instead of 4.3 |
| Standbys, for a lost node | The coordinator's machine destroyed 0.7 s after the close: published after 2.3 s, teacher wait p99 3.6 s. Detection took 1.0 s, and the rest 0.6 s |
| Standbys, for a slow node | Nodes combined 10 to 18 shards instead of 13 or 14. A coordinator that a late collusion scan kept busy combined 5. No round isolates the gain in time |
| Idle nodes repeat unfinished findings | None when the nodes are alike. The stage ended at 0.48 s in two rounds whose slowest node finished at 0.65 and 0.72 s |
| Only the kernel runs per finding; NumPy runs per shard | 17 context switches per shard instead of 55. Four nodes with it went from 103 to 84 ms per shard between two rounds, and four without from 91 to 117 ms. The first four also stopped trimming their heaps |
| The periodic collection waits for the downloads | It had blocked the event loop for 50 to 60 ms at the moment of a publication |
| The parent state is decoded after 5 s instead of 2 | 0.3 core-s leave the downloads; not timed |

**The receive window.** Every slow download was limited by the site's window, which stayed near 100 to 200 kB for a second. The probable cause is that Linux grows it once per estimated round trip, and takes a long poll for one. `SO_RCVBUF` is capped by `net.core.rmem_max` and ends the tuning; raising `SO_RCVLOWAT` for a moment has neither effect.

**Standbys** cost a second copy of the votes in memory, 0.7 GB per node, and one more transfer of every upload. They pause while uploads wait, so a round that closes straight after a burst has none and decodes as before. A burst of 300 sites on 9 loopback nodes took 7.3 to 9.0 s with them and 7.5 to 10.3 s without, in three alternating runs of two rounds. A layout with fewer remote fragments would change the stored format and still decode after the close.

## The result

| Version | 2 | 3 | 4 | 5 |
|---|---|---|---|---|
| Patch, MB | 0.01 | 0.65 | 1.96 | 2.5 |
| Close to the first site's manifest, s | 1.96 | 1.84 | 2.29 | 2.32 |
| Teacher wait p99, s | 2.24 | 2.45 | 3.58 | 3.61 |

Four nodes were restarted before round 4, and four others before round 5, for the comparisons above; that left the sites unevenly spread. Round 5 lost its coordinator. Every teacher passed the check.

The goal of 2.5 s is missed from version 4 on. The steady patch needs 1.0 s of link time, so publication would have to take 1.3 s. It takes 1.8 s, no less than before: the standbys removed the slowest owner's lead, but a shard now costs 35 ms of CPU instead of 31, and a finding 0.12 to 0.16 s instead of 0.11.

## What failed, and wrong guesses

- **TCP's congestion control** looked guilty. Reno, CUBIC and BBR gave the same p99 within 0.1 s, and a larger `TCP_NOTSENT_LOWAT` was 0.2 s worse. The plain TCP probe also showed no gain from the window, because its connections were young and its links were full. Only `TCP_INFO` of real downloads showed the cause.
- **The first scheduler with standbys** let the first node take all 20 findings, since no other had been asked yet. A node now takes others' tasks only after it has finished one.
- **One standby fetch at a time, with pauses,** fell 25 s behind six uploads per second. Each waits 50 to 70 ms behind the fragments of uploads.
- **Splitting each difference into two nibbles** was over 10% above the entropy on the large differences of small networks. An escape for large ones is not.
- **A sampling profiler with native stacks** slowed two nodes so much that their shards were decoded elsewhere, and that round took 11 s.

## Not built

- **Statistics or sums before the close.** The part of an analysis that depends on one upload is about a tenth of it. The rest is valid only if no upload follows (`publication.md`), and the benchmark's rounds close on their last upload. A round that waits for its deadline could run the whole publication speculatively.
- **Keeping the heap untrimmed while a round is open.** A node's first two findings cost up to twice the CPU time of later ones, probably in page faults. The gain was about 0.06 s, within the noise, and it costs memory.
- **A deadband of 3 codes** would give 0.9 bits per cell, at a distance of 1.4 codes. Accuracy comes first.
- **Compressing version 1.** Its 20 MB take 6 s of link time, once in a cluster's life. Its wait of 50 s is mostly the collusion scan (33 s) and the search for first releases (6 s).
