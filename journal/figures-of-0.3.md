# The figures of release 0.3.0

[docs/performance.md](../docs/performance.md) has the method and the summary. The runs on separate machines
are of commit 6b23541. Later commits changed one constant of the rule and fixed faults, and were not timed
there. All clusters ran at the same time, each on machines of its own, so only the alternating runs compare
like with like. Peak memory is that of the largest node, beside its cache.

## Alternating with 0.2.0

One set of nine two-core machines ran two SDK bursts of each commit in turn, three times. Each commit used
its own SDK and benchmark. Every teacher was checked, except those of the third new run, whose time slot
ended during the check.

| Figure | Version | 2249c7a | 6b23541 |
|---|---|---|---|
| Teacher wait p99, s | 1 | 47.2, 55.82, 44.1 | 20.01, 23.64, 24.93 |
| Teacher wait p99, s | 2 | 3.49, 3.66, 6.81 | 2.11, 2.65, 2.4 |
| Close to publish, s | 1 | 39.56, 45.97, 35.28 | 12.89, 13.57, 15.08 |
| Close to publish, s | 2 | 3.28, 3.42, 6.55 | 1.77, 2.06, 1.84 |
| First upload to last receipt, s | 1 | 42.0, 32.63, 33.75 | 35.23, 36.44, 36.21 |
| First upload to last receipt, s | 2 | 40.26, 39.64, 46.85 | 33.9, 37.02, 36.28 |
| Median receipt, s | 1 | 24.8, 18.71, 19.98 | 19.63, 20.87, 20.87 |
| Median receipt, s | 2 | 23.38, 19.55, 24.2 | 18.98, 20.32, 18.57 |
| Server CPU, core-s | 1 | 680.9, 637.7, 614.8 | 475.0, 480.9, 478.3 |
| Server CPU, core-s | 2 | 420.9, 356.8, 443.3 | 337.7, 359.8, 347.8 |
| Of which etcd | 1 | 117.4, 122.2, 114.8 | 67.9, 72.3, 70.6 |
| Of which etcd | 2 | 57.1, 56.5, 64.3 | 45.6, 52.0, 49.4 |

- Version 1 and the publication are clearly faster. **The burst of a two-core cluster hardly changed:**
  version 2's is about a tenth shorter, and version 1's lies inside the old range. Workers cannot help a
  node that has no idle core, and [the tunnel takes half of its CPU](byte-workers.md).
- Version 2's patch is 0.02 MB under the old rule and 0.5 MB under the new one, which moves sooner.
- The realistic rounds were not alternated. 2249c7a measured 3.2 to 4.2 s and about 970 core-s on other machines.

On loopback, with 200 sites and three alternating runs of 2249c7a and f34d15a on a noisy host, round 2 took:

| Seconds | 2249c7a, 6 cores | 24 cores | f34d15a, 6 cores | 24 cores |
|---|---|---|---|---|
| Burst | 18.1, 10.6, 11.4 | 21.0, 10.6, 9.8 | 9.4, 5.7, 5.9 | 5.7, 3.8, 4.2 |
| Close to publish | 3.0, 2.2, 2.5 | 4.5, 3.0, 2.4 | 2.2, 1.1, 1.5 | 1.6, 0.6, 0.9 |

The old commit ran without its collusion scan, to fit the time. We did not find why this burst scales less
than that of 600 sites in memory. The three nodes share one virtual disk, which is a candidate.

## Realistic traffic

Versions 1 to 4 are bursts, and the later ones have arrivals over 200 s.

| Version | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Teacher wait p99, s | 24.13 | 2.3 | 2.58 | 3.45 | 3.15 | 3.34 | 3.49 | 3.54 | 3.94 | 3.9 |
| Close to publish, s | 14.62 | 1.84 | 2.04 | 2.32 | 1.68 | 1.97 | 1.81 | 1.84 | 2.16 | 2.02 |
| First upload to last receipt, s | 40.69 | 36.39 | 31.13 | 32.49 | 201.45 | 201.67 | 201.14 | 201.33 | 201.33 | 200.93 |
| Median receipt, s | 24.09 | 19.88 | 18.24 | 18.98 | 1.45 | 1.49 | 1.52 | 1.54 | 1.54 | 1.59 |
| Server CPU, core-s | 532.1 | 363.6 | 358.7 | 386.1 | 671.0 | 687.8 | 705.7 | 734.5 | 723.1 | 747.0 |
| Of which etcd | 74.4 | 53.8 | 49.2 | 51.9 | 138.6 | 146.3 | 149.3 | 152.1 | 159.4 | 163.4 |
| Download, MB | 20.0 | 0.39 | 0.83 | 2.16 | 2.43 | 2.5 | 2.55 | 2.61 | 2.63 | 2.66 |
| Peak memory, MiB | 527 | 570 | 585 | 596 | 604 | 651 | 614 | 618 | 658 | 619 |

**CPU time and teacher wait rise over versions 5 to 10.** etcd's share rises too, and the two other
clusters started lower. [A run of 600 small rounds](cost-per-round.md) found no cost that grows this fast,
so the hosts probably slowed.

| Version | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Teacher wait p99, s | 23.03 | 2.36 | 2.35 | 3.56 | 2.73 | 3.04 |
| Close to publish, s | 16.26 | 1.91 | 1.85 | 2.57 | 1.46 | 1.64 |
| First upload to last receipt, s | 40.23 | 31.15 | 30.5 | 37.82 | 201.3 | 201.14 |
| Median receipt, s | 24.78 | 17.76 | 17.73 | 20.65 | 1.42 | 1.42 |
| Server CPU, core-s | 522.5 | 348.0 | 343.8 | 370.5 | 617.8 | 609.9 |
| Of which etcd | 72.3 | 48.8 | 48.3 | 52.1 | 129.6 | 128.9 |
| Download, MB | 20.0 | 0.49 | 0.77 | 2.16 | 2.44 | 2.5 |
| Peak memory, MiB | 527 | 533 | 543 | 589 | 592 | 630 |

| Version | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Teacher wait p99, s | 19.89 | 2.0 | 2.55 | 2.85 | 2.88 | 2.9 |
| Close to publish, s | 12.75 | 1.71 | 1.83 | 1.73 | 1.61 | 1.45 |
| First upload to last receipt, s | 38.39 | 31.46 | 30.62 | 32.46 | 201.36 | 201.04 |
| Median receipt, s | 23.92 | 17.27 | 17.57 | 18.01 | 1.41 | 1.42 |
| Server CPU, core-s | 495.8 | 339.6 | 349.4 | 345.8 | 618.5 | 598.2 |
| Of which etcd | 67.6 | 46.7 | 47.2 | 46.8 | 128.5 | 125.8 |
| Download, MB | 20.0 | 0.45 | 0.79 | 2.16 | 2.44 | 2.49 |
| Peak memory, MiB | 491 | 535 | 559 | 570 | 557 | 619 |

The goal of 450 core-s is missed. In a profile of an earlier commit, a node spent about 28 core-s of such a
round in its byte workers, 18 in its main process and 14 in etcd. Spread arrivals cost nearly twice a
burst, because nothing is batched and the time-based work of etcd and the loops runs six times as long.

## A destroyed coordinator

Each round closed 75 s after its burst began. The coordinator's machine was destroyed 0.5 s after the
close of round 5.

| Version | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Teacher wait p99, s | 20.36 | 1.79 | 2.13 | 2.67 | 3.69 |
| Close to publish, s | 13.74 | 1.31 | 1.53 | 1.54 | 2.52 |
| First upload to last receipt, s | 33.02 | 31.62 | 33.08 | 40.06 | 34.01 |
| Median receipt, s | 18.64 | 13.92 | 21.77 | 25.16 | 19.4 |
| Server CPU, core-s | 574.8 | 402.5 | 445.9 | 519.1 | 424.0 |
| Of which etcd | 79.9 | 54.6 | 60.4 | 65.5 | 51.4 |
| Download, MB | 20.0 | 0.44 | 0.84 | 2.13 | 2.43 |
| Peak memory, MiB | 577 | 559 | 567 | 579 | 579 |

## 27 nodes

| Version | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Teacher wait p99, s | 22.56 | 4.71 | 3.13 | 4.5 |
| Close to publish, s | 17.33 | 4.08 | 2.55 | 3.35 |
| First upload to last receipt, s | 25.42 | 22.06 | 21.49 | 24.03 |
| Median receipt, s | 16.94 | 14.29 | 14.08 | 14.41 |
| Server CPU, core-s | 978.5 | 670.4 | 657.7 | 669.9 |
| Of which etcd | 255.9 | 164.7 | 164.0 | 159.2 |
| Download, MB | 20.0 | 0.42 | 0.79 | 2.18 |
| Peak memory, MiB | 631 | 706 | 744 | 764 |

## Three nodes of 8 cores, arrivals over 150 s

| Version | 1 | 2 | 3 |
|---|---|---|---|
| Teacher wait p99, s | 33.85 | 2.06 | 2.55 |
| Close to publish, s | 9.5 | 1.18 | 1.22 |
| First upload to last receipt, s | 150.72 | 164.71 | 151.03 |
| Median receipt, s | 1.52 | 1.49 | 1.45 |
| Server CPU, core-s | 565.3 | 404.6 | 417.0 |
| Of which etcd | 57.8 | 54.5 | 47.9 |
| Download, MB | 20.0 | 0.4 | 0.81 |
| Peak memory, MiB | 925 | 897 | 913 |

## float16 bodies

| Version | 1 | 2 |
|---|---|---|
| Teacher wait p99, s | 28.54 | 2.97 |
| Close to publish, s | 18.86 | 2.0 |
| First upload to last receipt, s | 46.58 | 46.83 |
| Median receipt, s | 21.74 | 21.58 |
| Server CPU, core-s | 543.8 | 446.0 |
| Of which etcd | 62.7 | 47.7 |
| Download, MB | 20.0 | 0.95 |
| Peak memory, MiB | 554 | 621 |

## 5,000 sites, one 4-bit `PUT` each

| Version | 1 | 2 |
|---|---|---|
| Teacher wait p99, s | 170.97 | 31.57 |
| Close to publish, s | 117.55 | 21.53 |
| First upload to last receipt, s | 351.86 | 322.25 |
| Median receipt, s | 181.41 | 146.34 |
| Server CPU, core-s | 4162.4 | 2953.3 |
| Of which etcd | 383.7 | 316.9 |
| Download, MB | 20.0 | 2.81 |
| Peak memory, MiB | 1122 | 1065 |

Sites retried after 6,568 timeouts in round 1 and 1,008 in round 2. The disks had 24 GB, so the nodes
deleted round 1's fragments to make room for round 2, and no upload was refused for space.

## 1,000 machines

The last run of this kind lost 61 reports, destroyed its node in the wrong round and checked no teacher.
We changed three things, and rehearsed them with 40 machines:

- Sites no longer use the shared operator token, and save a result after every round. All 3,964 arrived.
- Rounds start on a fixed schedule, so the destruction could be timed.
- Each site records its votes on the checked images and the digest of all of them. The reference check
  therefore works for real models, whose outputs no other machine can reproduce bit for bit.

Publication had then taken twice as long with real sites as with the load generator. This time version 1
took 15.8 s against 13 to 16, and version 2 took 2.6 s with 991 sites against 1.7 to 1.9 with 600, so the
gap did not recur. After the node's loss it took 7.2 and 5.1 s. The logs put all but 0.7 s of that in the
shards: the slowest node needed 5.3 and 4.2 s for its own, against 2.0 before. The likely cause is that a
burst pauses caching and the absent node's slices must be decoded, but no run isolated it.

Between 806 and 816 of the 842 honest sites beat their own model on the findings that they have labels for.

## The summary that the manual had

These figures predate release 0.4.0.

### The reference cluster

The reference cluster is nine virtual machines with two AMD EPYC cores and 8 GiB each. Its sites run the
SDK on twelve other machines, 60 ms away. Its links carried 164 to 244 MB/s per node. The network is a
tunnel that uses the nodes' cores, and processors differ up to twofold, so the slowest node sets the pace.

*Realistic traffic* spreads the arrivals over 200 s, and its predictions change as those of distilling
sites do. Three clusters of commit 6b23541 ran `benchmarks/round.py remote --realistic --burst-rounds 4`:
one to version 10, and two to version 6. The other rows are one run each. A limit is what the hardware
would allow, calculated from the links or estimated.

| Figure | Measured | Goal | Limit |
|---|---|---|---|
| Teacher wait, realistic traffic, versions 5 to 10 | **2.7 to 3.9 s** | 2.5 s | 1.5 s |
| Server CPU for such a round | **598 to 747 core-s** | 450 | 250 |
| Burst, versions 2 to 4 | **31 to 38 s** | 18 s | 12 s |
| Burst of 40 MB float16 bodies | **47 s** | 46 s | 24 s |
| Teacher wait with the coordinator destroyed 0.5 s after the close, which came 40 s after a burst | 3.7 s | 4 s | 3 s |
| Teacher wait of version 1 | 20 to 24 s | 25 s | 12 s |
| The same on 3 nodes of 8 cores | **34 s** | 25 s | 12 s |
| Burst throughput, 27 nodes against 9 | **1.4 x** | 2.2 x | 3 x |
| 5,000 sites without the SDK: close to publish of version 2 | **21.5 s** | 20 s | 12 s |
| Peak memory of a node beside its vote cache | 658 MiB | 768 MiB | |

- **Teacher wait** is 1.5 to 2.2 s of publication, and then the download of a patch of 2.4 to 2.7 MB.
  Sites whose predictions are noisier get [larger patches](../docs/accuracy.md#the-misses).
- **Version 1** first waits about 10 s for the collusion scan, and every site downloads it whole. On three
  nodes, that download takes most of the time. A later version also waits for the scan of each finding in
  which a cell has a [first release](../docs/combining.md#in-a-cluster); the table predates that.
- **Bursts** are limited by CPU. The tunnel and other tenants take about half of the slowest node's.
- **Three nodes of 8 cores** need about 410 core-s for a round with arrivals over 150 s, and have a
  teacher wait of 2.1 to 2.6 s at versions 2 and 3.
- **5,000 sites** all get their receipts within 352 s, after many timeouts and retries. Their votes exceed
  the cache, a node needs 1.1 GiB beside it, and version 1 takes 118 s to publish.

### More cores

Three nodes ran on loopback on one 32-core machine, with 24 cores in all and with 6. Each cell is the
ratio of the medians of three runs.

| Speed on 24 cores over that on 6 | 600 sites | 200 sites | Goal | Limit |
|---|---|---|---|---|
| Burst | 2.7 x | **1.4 x** | 2.5 x | 4 x |
| Close to publish | 2.0 x | **1.7 x** | 2 x | 4 x |

The 200-site runs are `benchmarks/round.py local --sites 200 --body votes --node-cores CORES` at commit
f34d15a, with all nodes on one virtual disk. The 600-site runs are of earlier commits: the
publication at 874319f, and the burst with `benchmarks/burst.py` at dee4514, which keeps its data in
memory and publishes no teacher.
Every node assembles the whole teacher, which no further core shortens.

### 1,000 machines

`benchmarks/training_sites.py` ran the reference cluster at commit 05b42e1 with 991 one-core machines,
60 ms away. Each trained its own model on synthetic data, uploaded through the SDK and distilled; 149 of
them sent bad predictions. All sites uploaded at once, and the coordinator's machine was destroyed 22 s
into the uploads of round 3. Every site got its receipt and its teacher in every round.

| Round | Teacher wait, s | Close to publish, s | Receipt latency p50 / p99, s | Teacher's AUROC | Median student's AUROC |
|---|---|---|---|---|---|
| 1 | 27.1 | 15.8 | 32 / 55 | 0.879 | 0.841 |
| 2 | 4.1 | 2.6 | 25 / 51 | 0.879 | 0.845 |
| 3 | 9.0 | 7.2 | 23 / 45 | 0.878 | 0.845 |
| 4 | 7.5 | 5.1 | 29 / 57 | 0.878 | 0.844 |

Alone, the median site scores 0.659, and 0.794 on the findings that it has labels for, where its student
scores 0.828. Rounds 3 and 4 closed straight after a burst, with eight nodes computing the shards of nine.
