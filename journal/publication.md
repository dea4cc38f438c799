# Publication and download

## The problem

At commit 039d992, 600 sites x 1,000,000 images x 20 findings on 9 nodes x 2 cores took 5 s from the close to the commit, and 7 s until the slowest 1% of sites had the teacher; 16.6 s with the coordinator's machine destroyed. Every node received the raw 40 MB state, hashed 105 MB and synced 65 MB before the commit. A new coordinator started the round from nothing. A version was a field of its round, and only the latest smoothing state existed, so nothing could be retracted.

## The critical path and its limits

The CPU times are those of single functions on one core of an AMD EPYC with SHA instructions. The limits are calculated for one of 9 nodes with 2 cores and a 220 MB/s link, and sites 60 ms away.

| Stage | Work per node | Limit | Log field |
|---|---|---|---|
| Analyze findings | 2 or 3 findings x 100 ms: two waves | 0.2 s | `statistics_seconds` |
| Record the statistics | One small synced blob, one etcd commit | 0.02 s | `statistics_commit_seconds` |
| Combine shards | 17 x (55 ms with 8-bit votes, of which 16 ms do not depend on the sites, and 2 ms to encode) | 0.5 s | `shards_seconds` |
| Exchange and hash, beside that | 16 to 20 MB each way; 0.2 s of CPU | 0.1 s | `hashing_lag_seconds` |
| Sync and commit | The last MiB of five files, in parallel; one etcd commit | 0.03 s | `sync_seconds`, `commit_seconds` |
| Slow start | Four round trips until 67 connections fill the link | 0.25 s | |
| Download | 67 sites x 2.5 MB for each bit per cell | 0.76 s per bit | |
| Apply and verify at the site | Copy, patch and hash 20 MB | 0.08 to 0.12 s | |

The coordinator logs `teacher published`, and every node `own shards combined` and `teacher synced`.

## What nodes exchange and store

The manifest's `sha256` and `codes_sha256` are public, and SHA-256 is sequential. Some node must therefore pass 60 MB through it in shard order before the commit, whatever else is signed.

| Design | Bytes in, per node | Verdict |
|---|---|---|
| Raw state and delta to every node | 40 MB | The old design |
| Per-shard digests, each shard synced on its own f + 1 nodes, files assembled after the commit | about 11 MB, calculated | Not built. The slowest node still hashes everything, it needs a second storage layout with its own repair, and the assembly would compete with the downloads |
| **Compact slices to every node** | 15 to 20 MB | Chosen. 5 to 9 MB more than the above is 0.03 s of link time, and any node can serve or take over at once |

A compact slice has the patch, the delta, the provisional labels and the *residuals*: the state less the published codes, 12.5 MB for 40 MB of state. Nodes follow the codes from the delta. Following them from the patch took 68 to 94 ms per version, against about 30 ms.

The parent state is decoded and hashed two seconds after its publication, and stays in memory. Files start their writeback while they are written, and are synced in parallel as soon as the last slice is in.

## The patch

Bits per cell and CPU time for 20,000,000 cells, on synthetic differences of 2 to 4 codes:

| Changed cells | Entropy | Zstandard, optimal parser (old `delta`) | Zstandard, level 1 (`delta` now) | Run lengths | **Bitmap** |
|---|---|---|---|---|---|
| 1% | 0.10 | 0.20 | 0.20 | 0.11 | 0.17 |
| 5% | 0.39 | 0.58 | 0.72 | 0.41 | 0.46 |
| 10% | 0.68 | 0.98 | 1.20 | 0.71 | 0.72 |
| 20% | 1.14 | 1.41 | 1.72 | 1.19 | 1.20 |
| 40% | 1.79 | 1.88 | 2.11 | 1.94 | 1.88 |
| Encoding at 10%, ms | | 1,448 | 67 | 42 | 25 |

Run lengths were built first, and were the wrong choice: Huffman codes spend at least a bit on each run, so when most cells change, as in a small network, they were over 10% above the entropy. The largest patches set the worst teacher wait, so the bitmap won. `delta` stays for programs that use it, about 20% larger than before, because its parser cost a tenth of the shards' time. A patch's differences later got that parser back; see [fault-testing.md](fault-testing.md#restoring-the-weaker-checks).

A site that is behind gets one patch from its own version, derived on request in 0.07 to 0.13 s, and asks for it while it waits for the round. The new patch then comes in the long poll's answer, which saves a round trip and a linearizable read.

## Failover

A build is named by what determines its content: round, parent version and statistics. Every node keeps the slices that it got, and starts its own tasks from its mirror. A dead coordinator therefore stops no work, and its successor asks for results that exist. Only the shards that a dead owner had not sent are computed again. Findings are taken over after 0.1 s, before the failure detector fires, because every node has the sample. The scheduler waits for results or for its next takeover time, where it used to poll every 50 ms.

Builds that outlive a coordinator could keep a disagreement for ever: two nodes with different Zstandard releases may encode one shard differently. A coordinator that sees f + 1 complete but unequal builds discards them.

## What the reference cluster showed

One burst round at 600 sites on 9 nodes x 2 cores, at commit c0b4799, with 8-bit votes: version 2 took 3.36 s, of which statistics 0.67 s, shards 2.58 s, and the three syncs and commits 0.10 s together. Seven nodes combined their shards in 1.07 to 1.22 s, one in 2.05 s and the coordinator, whose host withheld the most CPU time, in 2.58 s. The slowest owner sets the time. Three changes followed:

- **Tiles are combined in place.** Copying a node's 28 cached tiles took 62 to 74 ms of CPU into warm buffers, and fresh pages cost these machines far more. The sums are integers, so the statistics can follow the cache's arrival order. The first version of this never ran: the last upload before a close is never cached yet. It is now added on demand.
- **A takeover leaves a slow owner alone.** Successors read the votes from the owner, which costs it more than combining them, and went on reading during the downloads. They now decode from the other nodes, stop when the owner's slice arrives, and start only if the owner has stalled or has a third of its shards left.
- **The coordinator gets no surplus finding.**

The gain of these three was not timed in a whole round.

A later burst, with 4-bit votes, missed the goal by more: version 2 took 5.0 s. Seven nodes combined their shards in 0.5 to 1.3 s, and two needed 3.7 and 4.2 s, with four times the CPU time for the same work. It is not known whether that run had the new takeover. **Every node used at most 1.2 of its 2 cores** (`node_cpu_seconds` over `seconds`), where the same function reaches 1.7 on a larger machine, with 55 context switches per shard. The guess is that the guest's scheduler keeps threads that hand the GIL to each other on one core. Pinning them, or fewer and larger NumPy calls, is the next thing to try; neither was tested on those machines.

## Not built

- **Running sums.** A sum depends on each site's calibration table and weight, which are fitted to all uploads. Adding the 600th upload to 599 changed the table of 100% of the sites on the sampled votes, and the weight of 0.8%. The correction would read every vote again. Fixing the tables earlier is another rule, and could save only the kernel's 0.3 s.
- **Statistics before the close.** For the same reason they are valid only if no upload follows. A round that closes on its last upload gains nothing, and one that closes at its deadline at most 0.2 s.
- **Shards before the statistics are recorded.** It would save 0.02 s, and break the invariant that floating-point results are fixed before anything uses them.
- **Sending the patch encrypted during the computation, and its key after the commit.** It could hide the slow start, and half a second of a slow link. On two cores the TLS work would delay the commit by about as much as it saves, and the ciphertext's length would tell sites about a version that may never be published.
- **A patch between provisional layers.** Sites that ask for them download the whole layer for each version (4.8 MB, applied in 0.07 s, if 6 of 20 findings are provisional), and default sites nothing.

## Measured gain

Commit fc6e854 against 4deb368, which has all of the above but with run lengths; three alternating runs each on an idle 32-core machine. `benchmarks/round.py local --nodes 9 --sites 48 --rounds 2 --sdk --distilling --round-trip-ms 60`, with the nodes sharing 18 cores and data in memory; version 2:

| | Before | After |
|---|---|---|
| Close to publish, s | 1.46, 1.43, 1.34 | 1.22, 1.20, 1.15 |
| Of which statistics, s | 0.17, 0.18, 0.17 | 0.11, 0.11, 0.11 |
| Teacher wait p99, s | 1.75, 1.70, 1.61 | 1.55, 1.52, 1.48 |
| Of which at the site, s | 0.06 | 0.11, 0.11, 0.12 |

This setup has no link limit and no disk, which are what the smaller slices and patches save, and with 48 sites most cells change. The changes were not timed one by one in a whole round.
