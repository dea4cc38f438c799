# The full-size round against the baseline

At the median of three runs on three nodes, the candidate publishes 6.0 times as fast as the baseline, uses 56% less server CPU time, and stays under 1 GiB per node. On nine nodes it misses the goal of 240 core-seconds a round.

| Version | Commit | Kernel | Default redundancy |
|---|---|---|---|
| Baseline | `51a9dab4c10d2a91b846a37cf8623aa52d13fd6a` | NumPy | `replicated` |
| Candidate | `c5b4ff2c4143f6aaa238b087a18cac265a9da0ab` | C | `coded` |

## Method

The hardware was one otherwise idle virtual machine on a shared host: 32 AMD EPYC cores, 125 GiB of memory, and an ext4 disk with 79 GB free. The nodes and the load generator shared the cores and the disk, and communicated over the loopback interface.

Check out the commits as sibling directories, the candidate as `candidate`, and run `make install` in each. Then run this in the checkout to time:

```sh
mkdir -p ../round-data
../candidate/.venv/bin/python ../candidate/benchmarks/round.py local \
    --nodes 3 --sites 600 --images 1000000 --findings 20 --body float16 \
    --rounds 1 --processes 8 --directory ../round-data \
    --node-python "$PWD/.venv/bin/python"
```

The candidate's load generator drives both versions, so the client timeouts are equal. Each version initialises its own cluster, with its own defaults. The runs alternated, baseline first, without a warm-up. [The simulation page](../docs/performance.md#the-round-benchmark) defines the figures.

No run on this page failed. Every round had 600 receipts, measured all nodes, and matched the reference in all 10,000 checked cells, none of them withheld. `eligible_bad_fraction` was always 0.0.

## Medians

| Figure | Baseline (range) | Candidate (range) | Baseline / candidate |
|---|---|---|---|
| Burst, s | 112.3 (110.1 to 148.8) | 93.0 (89.5 to 103.7) | 1.2 |
| Close to publish, s | 40.5 (39.1 to 40.7) | 6.7 (6.6 to 7.4) | 6.0 |
| Teacher wait p99, s | 51.6 (49.9 to 52.4) | 12.4 (12.2 to 12.5) | 4.2 |
| Server CPU, s | 825 (802 to 1046) | 364 (359 to 378) | 2.3 |
| Peak memory of the largest node with its etcd, MiB | 1264 (1260 to 1300) | 678 (671 to 704) | 1.9 |

## Every run

B is the baseline and C the candidate. The order was B1, C1, B2, C2, B3, C3.

| Figure | B1 | B2 | B3 | C1 | C2 | C3 |
|---|---|---|---|---|---|---|
| `burst_seconds` | 148.81 | 112.25 | 110.11 | 103.65 | 93.02 | 89.52 |
| `close_to_publish_seconds` | 40.45 | 40.69 | 39.06 | 6.60 | 7.44 | 6.71 |
| `teacher_wait_p50_seconds` | 51.42 | 52.27 | 49.45 | 11.54 | 12.27 | 12.25 |
| `teacher_wait_p99_seconds` | 51.61 | 52.38 | 49.85 | 12.19 | 12.45 | 12.37 |
| `receipt_latency_p50_seconds` | 141.92 | 106.52 | 105.10 | 98.13 | 82.16 | 82.70 |
| `receipt_latency_p99_seconds` | 148.79 | 112.24 | 110.08 | 103.12 | 92.99 | 89.17 |
| `server_cpu_seconds` | 1046.4 | 825.3 | 802.1 | 378.3 | 358.9 | 364.0 |
| `of_which_etcd_cpu_seconds` | 39.2 | 32.3 | 30.4 | 12.8 | 15.0 | 14.4 |
| `node_peak_memory_min_mib` | 1214 | 1225 | 1201 | 660 | 637 | 669 |
| `node_peak_memory_max_mib` | 1260 | 1264 | 1300 | 678 | 671 | 704 |
| `network_sent_gb` | 61.50 | 61.39 | 61.39 | 60.67 | 60.60 | 60.61 |
| `disk_written_gb` | 36.43 | 36.43 | 36.42 | 36.47 | 36.42 | 36.42 |
| `eligible_honest_fraction` | 0.98 | 0.98 | 0.98 | 1.0 | 1.0 | 1.0 |
| `load_upload_cpu_fraction` | 0.05 | 0.04 | 0.04 | 0.05 | 0.06 | 0.06 |
| `load_download_cpu_fraction` | 0.25 | 0.25 | 0.24 | 0.46 | 0.50 | 0.47 |
| `retries_timeout` | 0 | 0 | 0 | 60 | 0 | 0 |
| `retries_unavailable` | 0 | 0 | 0 | 1 | 0 | 0 |
| Wall time of the whole command, s | 236 | 200 | 191 | 137 | 127 | 123 |

## Limits of the comparison

- Each run has only a first round, so sites download the 20 MB codes file and no delta. The measurement ends before the audit, so the CPU time and the peak memory exclude it.
- The shared disk probably limits the burst, but its throughput was not measured separately.
- The cause of C1's 61 retries is unknown.
- The versions differ in many changes. [single-changes.md](single-changes.md) and [kernel.md](kernel.md) measure some of them alone.

## Server CPU on nine nodes

The candidate ran these after each of its three-node runs, with default settings and node data in memory:

```sh
python benchmarks/round.py local --nodes 9 --sites 600 --images 1000000 --findings 20 \
    --body float16 --processes 12 --directory /dev/shm --rounds 1
```

For the pinned rows, use `--rounds 2 --node-cores 0-17 --load-cores 18-31`, and a `--node-python` script that starts node i under `taskset` on cores 2i and 2i + 1. Each cell lists the three runs in order. No request was retried.

| Figure | All 32 cores shared | Pinned, round 1 | Pinned, round 2 |
|---|---|---|---|
| Server CPU, s (goal: 240) | 450, 437, 449 | 317, 314, 310 | 471, 394, 413 |
| Of which etcd, s | 29, 29, 30 | 20, 19, 19 | 20, 19, 20 |
| Largest peak memory, MiB | 690, 678, 643 | 668, 654, 637 | 711, 701, 706 |
| Burst, s | 38.9, 37.6, 38.8 | 24.9, 24.8, 24.2 | 31.8, 28.0, 30.1 |
| Close to publish, s | 3.6, 3.5, 3.5 | 2.6, 2.5, 2.6 | 2.6, 2.6, 2.7 |
| Teacher wait p99, s | 6.0, 5.9, 5.8 | 4.9, 4.9, 4.9 | 3.9, 3.8, 3.9 |

Round 2 has delta downloads, and its burst overlaps the audit of round 1, so it is the only column with all of a round's work. The audit probably explains its additional 100 core-seconds; these runs have no profile. The busiest load process used 83% to 94% of a core during the downloads, so the load generator may lengthen the teacher wait.

## An earlier candidate

Commit `d2870557c3a67c292ed36fe8af1c6a58cc6fc318` ran the same three-node comparison. Its burst was no faster than the baseline's, and its memory was over 1 GiB. The cause of its one slow publication is unknown.

| Figure | Baseline (range) | Earlier candidate (range) |
|---|---|---|
| Burst, s | 118.5 (117.2 to 145.8) | 120.8 (117.8 to 133.6) |
| Close to publish, s | 41.0 (40.3 to 41.4) | 7.0 (6.9 to 16.0) |
| Teacher wait p99, s | 52.5 (51.7 to 53.2) | 12.0 (11.5 to 21.8) |
| Server CPU, s | 840 (840 to 1042) | 449 (446 to 524) |
| Peak memory of the largest node, MiB | 1267 (1266 to 1324) | 1038 (1036 to 1067) |
| Requests that timed out | 5 (0 to 29) | 0 |
