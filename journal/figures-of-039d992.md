# The figures of commit 039d992

Unless a row says otherwise, a round has 600 sites, 1,000,000 images and 20 findings, sent as 40 MB
float16 bodies. All settings are the defaults, with TLS, fsync and noise on, and every teacher was
checked against a NumPy reference. [The simulation page](../docs/performance.md#the-round-benchmark) defines
the figures and the method.

## Hardware

The *reference cluster* is 9 virtual machines with 2 AMD EPYC cores and 8 GiB each. The sites ran on
12 other machines with 4 cores each. `benchmarks/link.py` measured 149 to 289 MB/s each way per
node (median 218) and 162 to 264 MB/s of synced writes; the limits below follow from the medians.

The machines' network is a tunnel that takes about as much of a node's CPU time as Petrel does, and
their processors differ up to twofold. The slowest node sets both the burst time and the teacher
wait, so a physical network should do better.

## Reference cluster

Each row lists three rounds. Misses are in bold.

| Figure, seconds | Limit | Goal | Measured | Options of `benchmarks/round.py remote` |
|---|---|---|---|---|
| Teacher wait p99, 4.5 MB delta | 3 | 6 | 5.6, 5.1, 5.4 | `--rounds 10 --download delta`; rounds 8 to 10 |
| The same, a node lost at the close | 7 | 15 | 12.0, 13.6, 12.2 | The same, with `--body codes` |
| Teacher wait p99, plain 40 MB | 13.8 | 1.5 x the limit | 15.3, 16.0, 15.7 | `--download plain` |
| Close to publish | 1.5 | 3 | **4.0, 3.6, 4.0** | As in the first row |
| Burst | 24.5 | 1.5 x the limit | **54, 55, 53** | As in the first row |
| The same, a node lost about 20 s into it | | 1.4 x healthy | **88, 119, 101** | Rounds 2 to 4 |
| Burst, 8-bit bodies as the SDK sends | 18.4 | | 53, 51, 50 | `--body codes` |
| Upload to receipt p99, arrivals over 10 minutes | 0.3 | 1 | **1.8, 2.8, 2.2** | `--spread-seconds 600`; 4 to 6 load machines |
| Peak memory of a node and its etcd member, MiB | | 768 | 613 to **769** | Over 10 rounds |
| The same, after repeated losses of a node | | 768 | 756 to **1,104** | Over 10 rounds, with 6 losses |

A lost node was stopped with SIGSTOP, so it answered nothing and reset no connection. Those rows ran
on a second cluster of the same kind. A round that lost a node in mid-burst had a teacher wait of 11
to 16 s, with deltas of 7 to 10 MB.

The first row is the steady state after a burst. Teacher wait is longer in these cases:

- **The first seven versions.** Version 1 has no delta (9.8 s), and deltas start at 10 MB. Versions 5
  to 7 took 7.6, 6.7 and 6.2 s. Over all ten rounds, a burst took 50 to 70 s, and close to publish
  3.6 to 5.5 s.
- **Arrivals over 10 minutes.** These machines evict cached files after an idle minute, and close to
  publish took 4.8, 9.5 and 6.7 s.
- **Slower machines.** Another cluster of this kind, on an earlier commit, gave 6.5, 5.9 and 8.9 s, and
  15 to 17 s with a node lost at the close.

The causes of the misses, with profiles in the [journal](performance.md):

- **Burst.** The limit leaves no CPU time for Petrel, because the tunnel alone fills both cores at that
  rate. Petrel's own time is mostly system calls, TLS and SHA-256.
- **Close to publish.** Every node also receives, hashes and syncs the whole teacher, and the slowest
  owner finishes last.
- **A node lost in mid-burst.** Its sites time out and send their bodies again, and later uploads use
  narrower stripes, which store more bytes. The memory growth after such losses is unexplained.
- **Receipt latency.** The median is 0.9 s; one gateway must receive 40 MB and send as much on.

### Slow links, a rush and stalled sites

With `--limit-uplinks --rush-seconds 60 --stalled-fraction 0.1` and a window of 150 s, uplinks range
from 4 Mbit/s to 1 Gbit/s, 60 sites stall halfway, and the other 540 aim to finish in the last minute.

| Round | Receipts of 540 | Close to publish, s | Largest peak memory, MiB |
|---|---|---|---|
| 1 | **522** | 6.8 | 582 |
| 2 | 540 | 4.0 | 693 |
| 3 | 540 | 3.5 | 697 |

That rush is about as much as the cluster can take in a minute. In these runs the close did not
[wait for delayed uploads](../docs/settings.md#what-moves-the-deadline), which cost round 1 its 18 receipts.

## Scale

1,000 sites on 20 machines, against nodes like those above. Each column is one first round, so
sites download the whole codes file instead of a delta.

| | 5 nodes | 9 nodes | 27 nodes | 27 nodes, 6,000,000 images |
|---|---|---|---|---|
| Burst, s | 194 | 119 | 55 | 316 |
| Close to publish, s | 40 | 8.2 | 5.2 | 56 |
| Teacher wait p99, s | 57 | 18 | 9.8 | 78 |
| Peak memory, median node, MiB | 706 | 565 | 700 | 629 |
| Peak memory, largest node, MiB | **959** | **818** | **772** | **916** |

- 27 nodes take a burst **2.2 times** as fast as 9; the goal is 2.4. A second round on 27 took 50 s.
  Each upload costs every node a file, a sync and an etcd commit, however many nodes share its bytes.
- Six times the data takes 5.7 times as long to upload, but **11 times** as long to publish. Like the
  5-node round, it does not fit in the page cache. These runs predate the read-ahead of uncached
  fragments, which reads a shard 2.4 times as fast in isolation.

## 600 machines as sites

Each site ran `petrel simulate` on its own one-core machine: it trained, uploaded through the SDK,
downloaded and distilled. 90 sites were bad. One of the nine nodes was destroyed during the uploads
of round 3. Every site got its receipt and the teacher in every round.

| Round | Teacher wait p99, s | Receipt latency p50 / p99, s | Teacher AUROC | Median student's AUROC |
|---|---|---|---|---|
| 1 | 14.4 | 86 / 93 | 0.867 | 0.839 |
| 2 | 11.2 | 66 / 74 | 0.872 | 0.841 |
| 3 | 14.6 | 63 / 81 | 0.874 | 0.842 |

Training alone, the median site scores 0.659; on only the findings that it has seen, 0.796 against
the student's 0.828. Receipt latency and student accuracy are from the 539 sites whose report was
written. These teachers were not checked against the reference. Close to publish took 7.5, 6.8 and
10.5 s; we did not isolate why that is longer than under the load generator.

## One machine

On one 32-core machine over loopback, medians of three alternating first rounds. The
[journal](baseline.md) has every run and the commands.

| 3 nodes on one disk | Commit 51a9dab | This version |
|---|---|---|
| Burst, s | 112 | 93 |
| Close to publish, s | 40.5 | 6.7 |
| Teacher wait p99, s | 51.6 | 12.4 |
| Server CPU, core-seconds | 825 | 364 |
| Peak memory of the largest node, MiB | 1,264 | 678 |

On 9 nodes with two pinned cores each and data in memory, a round takes **314** core-seconds, or
**413** with the previous round's audit; the goal is 240. Unpinned nodes that share a machine start
too many threads and take 449.

| Comparison | Petrel | Other | Ratio | Goal |
|---|---|---|---|---|
| Whole round against Flower 1.42, s | 119, 127, 151 | 883, 498, 466 | **3.9** | 5 |
| Of which from the last upload to the last download, s | 29 | 336 | 12 | |
| Calibrate and trim against Flower's trim, G values/s on one core | 4.69 | 0.042 | 115 | 60 |
| The same against the best NumPy trim | 4.69 | 0.66 | 7.2 | 4 |

The round has 390 sites, about the most that Flower fits in 135 GB. Each server has two cores; Petrel
runs three nodes on them with TLS and fsync, and Flower has neither. Four fifths of Petrel's time is
the upload. The commands are `benchmarks/flower_round.py` and `benchmarks/kernel.py`; the
[journal](flower-comparison.md) has the method.
