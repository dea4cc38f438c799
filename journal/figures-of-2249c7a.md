# The figures of release 0.2.0

This was the performance page at commit 2249c7a.

A round has 600 sites, 1,000,000 images and 20 findings, with default settings: TLS, fsync, noise and
the whole combining rule. A *checked* teacher had about 210,000 cells compared with a NumPy reference.
[The simulation page](../docs/performance.md#the-round-benchmark) defines the figures and the method. Misses are
in bold.

The *reference cluster* is 9 virtual machines with 2 AMD EPYC cores and 8 GiB each. The sites ran on
other machines with 4 cores each. The network is a tunnel that uses the nodes' CPU, and the processors
differ up to twofold. The slowest node sets the pace, so figures of different sections, which ran on
different clusters, are not comparable.

## Realistic traffic

`benchmarks/round.py remote --realistic --rounds 4` on 12 load machines: the SDK, a round trip of
60 ms, arrivals over 200 s, and predictions that drift. This is one run of commit d2d5102 on the
reference cluster, without restarts. Every site got its receipts, and every teacher was checked.

| Figure | Goal | Version 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| Teacher wait p99, s | 2.5 | **51.5** | 2.2 | **2.7** | **3.3** |
| Close to publish, s | 1.2 | **44.4** | **1.9** | **1.7** | **2.3** |
| Download, MB | | 20 | 0.02 | 0.71 | 1.89 |
| Upload to receipt p99, s | | 3.1 | 3.1 | 3.0 | 2.9 |
| Server CPU, core-s | 450 | **1,107** | **931** | **916** | **887** |
| Of which etcd | | 345 | 309 | 295 | 280 |
| Peak memory of the largest node so far, with its vote cache and etcd, MiB | 768 beside the cache | 2,112 | 2,149 | 2,236 | 2,239 |

- **Later versions will wait longer.** The patch grows until version 9, to about 3.3 MB, which needs
  1 s of this cluster's links.
- Version 1 waits for its collusion scan (38 s), searches for each label in several passes, and has no patch.
- Close to publish is 0.5 s of statistics and at least 1 s of shards.
- A round's CPU time includes most of the previous round's collusion scan.
- The cache, with the [standby](early-rebuild.md) copies, peaked at 1,133 to
  1,612 MiB per node. Each node's peak was 444 to 631 MiB above its cache's; the two need not coincide.

With the coordinator's machine destroyed 0.7 s after the close, teacher wait p99 was 3.6 s, against a
goal of 6 s. That is one checked round shortly before commit a7c33b9, with a patch of 2.5 MB, six load
machines and arrivals over at most 100 s. A round that closes straight after a burst has no standbys;
without them, two runs of cc6146f took **9.5** and **12.9** s. The
[journal](teacher-wait.md) has the profile.

## Bursts

All sites start at once, from six load machines. Each figure is a first round of commit 766a4e4 or
shortly before, on one reference cluster, timed from the nodes' logs. The teachers were not checked.

| Figure | Goal | Runs | Measured |
|---|---|---|---|
| Burst, SDK bodies (`--sdk`), s | 18 | 2 | **33.7, 34.9**; b2da61f took 44.0 on that cluster |
| The same, a machine destroyed after 17 s | 1.3 x | 1 | 43.3 s, 1.24 x |
| Burst, 40 MB float16 bodies, s | 30 | 1 | **46.2**; the other nodes finished after 30 to 43 |
| The same on 5 nodes of 8 cores, with a hashing thread that was since removed, s | 32 | 1 | **About 72**; the other nodes finished after 30 to 48 |
| 5,000 sites, one 4-bit `PUT` each | Inside the 10-minute window; teacher wait 20 s | 1 | The last receipt after 307 s. **Version 1 was published 155 s later**, of which its collusion scan took 106 s |

Every stripe goes to every node, so the slowest one limits all uploads. It is often etcd's leader. A
`PUT` stays at its gateway, and a node's uploads use about 1.5 cores, however many it has. The
[journal](burst.md) has the profile.

## Changing nodes, and restoring

One run of commit d2d5102 on 5 nodes of 2 cores, with 8 load machines 60 ms away and a burst in each
round (`--sdk --distilling --pause-seconds 16`). Every site got its receipts, and every teacher was
checked.

| Step | Duration, s |
|---|---|
| `node add` during a burst | 4; the node was ready 11 s after its start |
| `node remove` of a live node during a burst | 141. It waited for that round's publication, and for the collusion scan of an earlier round that the node stored |
| `backup create` of 5 versions, 184 MB, between rounds | 8, and 1.5 for `backup verify` |
| `backup restore`, after every node was killed and its data erased | 5; all nodes were ready 22 s after its start, the copying included |

| Version | Nodes | Download, MB | Burst, s | Close to publish, s | Teacher wait p99, s |
|---|---|---|---|---|---|
| 1 | 5 | 20 | 59 | 46.5 | 60.7 |
| 2 | 5 | 0.01 | 60 | 4.4 | 4.7 |
| 3 | 5, and one joins | 0.73 | 59 | 4.4 | 5.5 |
| 4 | 6, of which one drains | 1.94 | 43 | 4.3 | 5.6 |
| 5 | 5, and that one still drains | 2.56 | 55 | 5.2 | 6.9 |
| 2001, after the restore | 5 | 20 | 68 | 7.7 | 21.9 |
| 2002 | 5 | 10.9 | 69 | 6.5 | 14.9 |

The patch grew meanwhile, and no control run separates that from the effect of the changes. After the
restore, the sites were new processes without a cached teacher. The patch of version 2002 is large,
probably because the synthetic predictions depend on the round number, which jumped. The load machines
started rounds 2 and 2002 up to 20 and 30 s apart. The backup and the restore were not timed with more versions.

## Rush and overload

These ran on 3 loopback nodes, between commits cc6146f and d2d5102.

| Figure | Goal | Runs | Measured |
|---|---|---|---|
| A rush of 450 sites, 300,000 images, 3 cores for all nodes (`--body votes --rush-seconds 1 --limit-uplinks --stalled-fraction 0.1`) | Every site that can finish has a receipt | 1 | 405 of 405 |
| Honest burst beside misbehaving clients (`benchmarks/overload.py`), 500,000 images | 1.5 x | 2 | **1.88**, **2.66** x; 1.45, 1.49 x for the median receipt |
| Its peak memory without a cache, MiB | 768 | 2 | 431, 475 |
| That ratio at 100,000 images | 1.5 x | 2 | **1.91**, **1.86** x |
| The same with `--lead-seconds 5` | 1.5 x | 3 | **2.32**, **2.72**, **2.72** x |

The misbehaving clients open 2,600 TLS connections per node whatever the burst's size. The
[journal](public-port.md) has the causes.

## Not measured on this version

| Case | Last measured |
|---|---|
| Realistic traffic after version 4 | Never with arrivals over 200 s |
| Slow downlinks, 6,000,000 images, and idle CPU time (**about 1,000** core-s an hour for 9 nodes; the goal is 600) | [Commit cc6146f](reference-cluster.md) |
| 27 nodes, and the comparison with Flower | [Commit 039d992](figures-of-039d992.md) |
