# The full-size round against the baseline

At the median of three runs, the candidate publishes 5.9 times as fast as the baseline, and uses 47% less server CPU time. The upload burst is no faster.

| Version | Commit | Kernel | Default redundancy |
|---|---|---|---|
| Baseline | `51a9dab4c10d2a91b846a37cf8623aa52d13fd6a` | NumPy | `replicated` |
| Candidate | `d2870557c3a67c292ed36fe8af1c6a58cc6fc318` | C | `coded` |

## Method

The hardware was one otherwise idle virtual machine on a shared host: 32 AMD EPYC cores, 125 GiB of memory, and an ext4 disk with 79 GB free. Python was 3.11.7. The three nodes and the load generator shared the cores and the disk, and communicated over the loopback interface.

Check out the commits as sibling directories, the candidate as `candidate`, and run `make install` in each. Then run this in the checkout to time:

```sh
mkdir -p ../round-data
../candidate/.venv/bin/python ../candidate/benchmarks/round.py local \
    --nodes 3 --sites 600 --images 1000000 --findings 20 --body float16 \
    --rounds 1 --processes 8 --directory ../round-data \
    --node-python "$PWD/.venv/bin/python"
```

The candidate's load generator drives both versions, so the client timeouts are equal. Each version initialises its own cluster, with its own defaults. The runs alternated, baseline first, without a warm-up. [The simulation page](../docs/simulation.md#the-round-benchmark) defines the figures.

## Medians

| Figure | Baseline (range) | Candidate (range) | Baseline / candidate |
|---|---|---|---|
| Burst, s | 118.5 (117.2 to 145.8) | 120.8 (117.8 to 133.6) | 0.98, ranges overlap |
| Close to publish, s | 41.0 (40.3 to 41.4) | 7.0 (6.9 to 16.0) | 5.9 |
| Teacher wait p99, s | 52.5 (51.7 to 53.2) | 12.0 (11.5 to 21.8) | 4.4 |
| Server CPU, s | 840 (840 to 1042) | 449 (446 to 524) | 1.9 |
| Peak memory of the largest node, MiB | 1267 (1266 to 1324) | 1038 (1036 to 1067) | 1.2 |

## Every run

B is the baseline and C the candidate. The order was B1, C1, B2, C2, B3, C3. No run failed. Each had 600 receipts, measured all three nodes, and matched the reference in all 10,000 checked cells (`checked_cell_count`), none of them withheld. Verifying the teacher took 0.01 s, and `eligible_bad_fraction` was 0.0.

| Figure | B1 | B2 | B3 | C1 | C2 | C3 |
|---|---|---|---|---|---|---|
| `burst_seconds` | 145.83 | 117.17 | 118.46 | 117.80 | 120.77 | 133.56 |
| `start_to_close_seconds` | 145.77 | 117.14 | 118.45 | 117.81 | 120.78 | 133.56 |
| `close_to_publish_seconds` | 41.41 | 40.96 | 40.32 | 7.00 | 6.88 | 16.02 |
| `teacher_wait_p50_seconds` | 53.06 | 52.25 | 51.49 | 11.78 | 11.40 | 21.49 |
| `teacher_wait_p99_seconds` | 53.16 | 52.45 | 51.74 | 11.95 | 11.47 | 21.78 |
| `receipt_latency_p50_seconds` | 136.87 | 112.23 | 112.34 | 110.66 | 113.68 | 120.81 |
| `receipt_latency_p99_seconds` | 145.77 | 116.89 | 118.44 | 117.70 | 120.72 | 133.54 |
| `server_cpu_seconds` | 1042.3 | 840.4 | 840.2 | 445.9 | 449.1 | 524.2 |
| `of_which_etcd_cpu_seconds` | 39.5 | 32.2 | 35.4 | 26.9 | 27.7 | 35.5 |
| `node_peak_memory_min_mib` | 1231 | 1232 | 1234 | 783 | 836 | 785 |
| `node_peak_memory_max_mib` | 1324 | 1267 | 1266 | 1036 | 1038 | 1067 |
| `network_received_gb`, `network_sent_gb` | 61.42 | 61.38 | 61.37 | 61.31 | 61.35 | 61.41 |
| `disk_written_gb` | 36.43 | 36.43 | 36.43 | 36.43 | 36.43 | 36.60 |
| `eligible_honest_fraction` | 0.98 | 0.99 | 0.97 | 0.98 | 0.99 | 0.98 |
| `load_upload_cpu_fraction` | 0.05 | 0.04 | 0.04 | 0.05 | 0.05 | 0.04 |
| `load_download_cpu_fraction` | 0.25 | 0.24 | 0.24 | 0.54 | 0.56 | 0.46 |
| `retries_timeout` | 0 | 5 | 29 | 0 | 0 | 0 |
| Wall time of the whole command, s | 234.2 | 204.7 | 204.0 | 159.1 | 161.2 | 187.6 |

## Limits of the comparison

- Each run has only a first round, so sites download the 20 MB codes file and no delta.
- The bytes written, divided by the burst time, come to 308 to 311 MB/s in the two fastest baseline runs and 309 MB/s in the fastest candidate run. That suggests that the shared disk limits the burst, but its throughput was not measured separately.
- C3 took more than twice as long to publish as C1 and C2. The cause is unknown.
- The versions differ in several changes, and these runs do not attribute the gain to any one of them.
