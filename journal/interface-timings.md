# Timings of commands, SDK calls and curl requests

## Release 0.2.0 against 0.3.0, on an idle machine

```sh
taskset -c 0-4 python benchmarks/interfaces.py --repeats 1 --size full --group files
```

2249c7a and b6d1f25 alternated three times on a 32-core AMD EPYC virtual machine, with the same benchmark script. Each run started six such commands at once, each with its own three-node loopback cluster on its own five cores and one shared disk. At the full size (1,000,000 images x 20 findings) their groups were `files`, `sdk`, `curl` with `agent`, and `operator`. At the small size (1,000 x 4) they were `files` with `sdk`, and the other three. The `lifecycle` group was not run.

Each cell has the median and the range in seconds. Bold marks a call whose three new times all exceed its three old times. Chance alone does that to one comparison in 20, or about 7 of the 132, so only the large differences count.

| Call | Small, 2249c7a | Small, b6d1f25 | Full, 2249c7a | Full, b6d1f25 |
|---|---|---|---|---|
| curl, current round | 0.032 (0.021-0.035) | 0.027 (0.023-0.028) | 0.021 (0.020-0.024) | 0.028 (0.023-0.035) |
| curl, image IDs | 0.024 (0.016-0.029) | 0.025 (0.021-0.027) | 0.062 (0.060-0.067) | **0.109 (0.089-0.116)** |
| curl, upload, float16 npy | 0.047 (0.038-0.050) | **0.074 (0.074-0.084)** | 0.31 (0.29-0.31) | 0.30 (0.29-0.36) |
| curl, latest manifest | 0.023 (0.019-0.039) | 0.018 (0.018-0.025) | 0.024 (0.020-0.029) | 0.026 (0.021-0.027) |
| curl, `labels.npy`, first request | 0.024 (0.020-0.025) | 0.024 (0.021-0.029) | 0.167 (0.139-0.212) | **0.248 (0.233-0.299)** |
| curl, `labels.npy`, second request | 0.023 (0.019-0.024) | 0.026 (0.021-0.026) | 0.124 (0.113-0.129) | **0.163 (0.147-0.171)** |
| `Client.from_credentials` | 0.003 (0.003-0.003) | 0.003 (0.002-0.004) | 0.003 (0.002-0.003) | 0.003 (0.003-0.004) |
| `get_proxy_set` | 0.022 (0.018-0.023) | 0.020 (0.012-0.020) | 0.032 (0.020-0.036) | 0.033 (0.029-0.037) |
| `get_site` | 0.007 (0.004-0.009) | 0.008 (0.005-0.012) | 0.008 (0.004-0.009) | 0.007 (0.007-0.008) |
| `get_current_round` | 0.007 (0.006-0.009) | 0.008 (0.005-0.011) | 0.009 (0.004-0.010) | 0.008 (0.007-0.009) |
| `get_latest_teacher`, cached | 0.009 (0.007-0.011) | 0.013 (0.006-0.016) | 0.028 (0.022-0.032) | 0.028 (0.026-0.034) |
| `upload_predictions`, array | 0.103 (0.080-0.109) | 0.147 (0.077-0.161) | 0.45 (0.41-0.48) | **0.66 (0.49-0.67)** |
| `petrel round close` | 0.75 (0.51-0.87) | 0.64 (0.47-0.71) | 0.43 (0.39-0.52) | 0.52 (0.47-1.03) |
| `petrel download`, by patch | 0.87 (0.59-0.89) | 0.65 (0.52-0.71) | 0.56 (0.54-0.58) | **0.73 (0.60-0.77)** |
| `wait_for_teacher`, published, by patch | 0.031 (0.026-0.043) | 0.022 (0.020-0.022) | 0.047 (0.046-0.048) | **0.119 (0.111-0.151)** |
| `upload_predictions`, table | 0.143 (0.103-0.161) | 0.108 (0.085-0.116) | 0.48 (0.45-0.57) | 0.55 (0.52-0.59) |
| `get_receipt` | 0.011 (0.007-0.013) | 0.007 (0.007-0.008) | 0.004 (0.004-0.006) | 0.007 (0.006-0.008) |
| `validate_predictions`, array | 0.026 (0.025-0.026) | 0.016 (0.013-0.016) | 0.166 (0.161-0.170) | 0.165 (0.161-0.243) |
| `teacher.labels` | 0.005 (0.005-0.005) | 0.005 (0.003-0.005) | 0.013 (0.009-0.018) | 0.010 (0.009-0.013) |
| `teacher.get_batch`, first call | 0.000 (0.000-0.000) | 0.000 (0.000-0.000) | 0.34 (0.28-0.41) | 0.32 (0.29-0.45) |
| `teacher.get_batch`, 256 images | 0.000 (0.000-0.000) | 0.000 (0.000-0.000) | 0.000 (0.000-0.000) | 0.000 (0.000-0.000) |
| `teacher.save`, npy | 0.003 (0.003-0.004) | 0.003 (0.002-0.003) | 0.062 (0.060-0.062) | **0.064 (0.063-0.065)** |
| `petrel site add`, every site | 0.60 (0.55-0.70) | 0.55 (0.54-0.68) | 2.35 (2.33-2.42) | 2.47 (2.12-2.48) |
| `petrel --help` | 0.094 (0.061-0.131) | 0.077 (0.072-0.080) | 0.108 (0.093-0.114) | 0.104 (0.071-0.107) |
| `petrel check`, first run | 0.52 (0.40-0.70) | 0.53 (0.45-0.54) | 0.96 (0.58-0.97) | 1.04 (0.69-1.10) |
| `petrel proxy-set export` | 0.55 (0.40-0.62) | 0.41 (0.38-0.52) | 0.81 (0.52-0.98) | 0.88 (0.84-1.18) |
| `petrel download`, first run | 0.48 (0.41-0.55) | 0.48 (0.39-0.50) | 0.91 (0.65-0.92) | **1.12 (1.03-1.17)** |
| `petrel download`, cached, to npy | 0.50 (0.39-0.58) | 0.44 (0.43-0.57) | 0.70 (0.64-0.73) | 0.81 (0.67-0.92) |
| `petrel download`, cached, to CSV | 1.00 (0.64-1.13) | 0.83 (0.72-0.85) | 1.62 (1.57-2.52) | 1.70 (1.69-2.76) |
| `petrel download`, cached, to Parquet | 1.05 (0.79-1.09) | 0.86 (0.71-0.90) | 1.43 (1.35-1.69) | 1.46 (1.38-1.61) |
| `petrel validate`, float16 npy | 0.41 (0.41-0.47) | 0.43 (0.41-0.56) | 0.60 (0.57-0.79) | 0.59 (0.56-0.76) |
| `petrel upload`, float16 npy | 0.49 (0.43-0.70) | 0.54 (0.49-0.61) | 1.08 (0.86-1.23) | 1.00 (0.98-1.02) |
| `petrel validate`, float32 npy | 0.45 (0.39-0.56) | 0.47 (0.41-0.61) | 0.86 (0.63-0.88) | 0.93 (0.74-0.95) |
| `petrel upload`, float32 npy | 0.46 (0.44-0.69) | 0.58 (0.48-0.65) | 1.05 (0.88-1.17) | 0.94 (0.92-1.05) |
| `petrel validate`, compressed npz | 0.74 (0.73-1.06) | 0.82 (0.70-0.94) | 2.05 (1.86-2.21) | 1.88 (1.85-2.06) |
| `petrel upload`, compressed npz | 0.82 (0.72-1.30) | 0.84 (0.83-1.02) | 2.21 (1.99-2.24) | 2.22 (2.17-2.42) |
| `petrel validate`, Parquet | 0.78 (0.70-1.34) | 0.86 (0.69-0.91) | 1.21 (0.99-1.22) | 1.15 (1.14-1.25) |
| `petrel upload`, Parquet | 0.83 (0.74-1.25) | 0.99 (0.85-1.05) | 1.50 (1.25-1.59) | 1.39 (1.36-1.59) |
| `petrel validate`, CSV | 0.92 (0.80-1.12) | 0.83 (0.74-1.06) | 1.65 (1.41-1.70) | 1.59 (1.52-1.66) |
| `petrel upload`, CSV | 0.85 (0.82-1.15) | 1.14 (0.88-1.19) | 1.86 (1.63-1.97) | 1.86 (1.83-2.18) |
| `petrel validate`, shuffled CSV | 0.95 (0.73-1.32) | 0.98 (0.78-1.28) | 2.09 (1.71-2.10) | 1.92 (1.86-2.34) |
| `petrel upload`, shuffled CSV | 1.18 (0.83-1.21) | 1.12 (0.76-1.60) | 2.25 (2.01-2.36) | 2.23 (2.20-2.50) |
| `petrel validate`, CSV with gzip | 1.13 (1.10-1.15) | 0.92 (0.82-1.10) | 2.05 (2.03-2.19) | 2.09 (2.01-2.22) |
| `petrel upload`, CSV with gzip | 1.49 (1.24-1.81) | 1.11 (0.93-1.54) | 2.35 (2.34-2.38) | 2.39 (2.37-2.64) |
| `petrel agent`, one round | - | 0.78 (0.68-0.94) | - | 2.00 (1.84-2.17) |
| `petrel cluster init`, synthetic | 0.98 (0.88-1.09) | 0.88 (0.79-1.21) | 1.16 (0.92-1.33) | 0.99 (0.98-1.10) |
| `petrel cluster init`, from CSV | 1.28 (1.13-1.79) | 1.21 (1.18-1.26) | 5.28 (4.82-5.50) | 5.68 (5.38-5.81) |
| `petrel cluster renew-certificates` | 0.82 (0.76-1.04) | 0.83 (0.79-0.85) | 0.79 (0.75-0.85) | 0.77 (0.76-0.87) |
| `petrel status` | 0.46 (0.38-0.46) | 0.38 (0.38-0.53) | 0.39 (0.39-0.45) | 0.41 (0.34-0.50) |
| `petrel teacher list` | 0.61 (0.44-0.65) | 0.71 (0.60-0.75) | 0.46 (0.41-0.49) | **0.59 (0.57-0.60)** |
| `petrel teacher prune` | 0.69 (0.66-0.71) | 0.69 (0.63-0.86) | 0.49 (0.43-0.49) | **0.57 (0.55-0.61)** |

The 16 other operator commands had medians of 0.36 to 0.62 s on both commits. The agent's round uses a learner that does no training, and includes the start of Python, the upload, the publication and the download.

No median rose by more than 0.4 s. The clearest losses are at the full size: `wait_for_teacher` on a published version (0.05 to 0.12 s), curl's downloads (0.04 to 0.08 s more), `petrel download` and an array upload (0.2 s more each), and `petrel teacher list` (0.13 s more). A small curl upload takes 0.03 s more. [The cost of a round](cost-per-round.md#calls-that-were-slower-than-in-020) has the causes for the downloads and for `wait_for_teacher`; the others were not profiled. The slowest call is still `petrel cluster init` from a CSV file.

## File types and installations, on a busy machine

```sh
taskset -c 0-3 python benchmarks/interfaces.py --group files --size full    # about 4 minutes
```

The size is 1,000,000 images x 20 findings; its CSV file has 250 MB. Each cell has the median of three runs in seconds, the slowest in parentheses, and then the median CPU seconds. They include the start of Python.

The command and a three-node cluster shared four cores of a 32-core AMD EPYC virtual machine, over loopback. **The machine was busy**, at a load average of 45 to 85, and other work also used those cores, so rely on the CPU seconds.

"Whole" is `petrel-distill` with pandas installed, which pyarrow then imports, for about 0.7 s. "Site" is `petrel-distill-client[tables]`, which has no C module; `--site-python PATH` selects it.

| Input | `upload`, whole | `upload`, site | `validate`, whole | `validate`, site |
|---|---|---|---|---|
| float16 `.npy` | 1.5 (2.1), CPU 1.8 | 1.6 (1.7), CPU 1.8 | 1.0 (1.4), CPU 1.7 | 1.2 (1.3), CPU 1.7 |
| float32 `.npy` | 1.7 (1.9), CPU 1.9 | 1.6 (1.7), CPU 1.9 | 1.2 (1.7), CPU 1.7 | 1.1 (1.2), CPU 1.7 |
| Parquet | 3.3 (3.6), CPU 3.1 | 2.1 (2.2), CPU 2.3 | 2.4 (2.6), CPU 2.7 | 1.7 (2.0), CPU 2.3 |
| Compressed `.npz` with IDs | 4.4 (4.5), CPU 4.2 | 3.5 (3.6), CPU 3.9 | 4.1 (4.2), CPU 4.6 | 3.2 (3.6), CPU 3.5 |
| CSV | 3.6 (5.4), CPU 5.2 | 3.1 (6.0), CPU 5.4 | 4.2 (4.4), CPU 5.4 | 2.6 (3.2), CPU 5.5 |
| CSV, shuffled rows | 4.2 (4.3), CPU 5.8 | 3.7 (4.6), CPU 6.0 | 4.2 (4.9), CPU 6.1 | 2.9 (2.9), CPU 5.0 |
| CSV with gzip | 4.0 (4.6), CPU 5.8 | 3.7 (9.6), CPU 5.6 | 3.3 (3.6), CPU 5.5 | 3.6 (4.4), CPU 5.8 |

| Command | Whole | Site |
|---|---|---|
| `petrel --help` | 0.1 (0.2), CPU 0.1 | 0.1 (0.1), CPU 0.1 |
| `petrel check`, first run | 1.0 (1.2), CPU 1.1 | 0.8 (0.9), CPU 0.9 |
| `petrel proxy-set export` | 0.9 (2.5), CPU 1.1 | 0.9 (1.3), CPU 1.1 |
| `petrel download`, first run | 1.1 (2.7), CPU 1.3 | 1.1 (1.1), CPU 1.1 |
| `petrel download`, cached, to npy | 1.0 (1.7), CPU 1.1 | 0.9 (1.0), CPU 1.0 |
| `petrel download`, cached, to csv | 3.1 (4.4), CPU 3.0 | 3.0 (3.1), CPU 2.7 |
| `petrel download`, cached, to parquet | 2.6 (3.6), CPU 2.8 | 2.1 (2.2), CPU 2.1 |

An array is the fastest input: about 40% of a CSV upload's CPU time is Arrow parsing 20 million numbers. On a site's own link, the transfer dominates. An upload has 4 bits per cell of the findings that it contains, so 10 MB here, or 20 s at 4 Mbit/s.

Without `--group`, the benchmark also times the SDK calls and the operator's and cluster commands. One such run with `--size small` (1,000 images x 4 findings) on the same machine gave:

| Calls | Seconds |
|---|---|
| `upload_predictions`, array and table | 0.18 and 0.28 |
| Every other SDK call | At most 0.07 |
| An operator's command on a running cluster, mostly the start of Python | 0.5 to 1.3 |
| `petrel cluster init`, synthetic and from CSV | 2.1 and 2.7 |
| `petrel cluster up` until ready, first start and restart | 5.1 and 6.0 |

[The round benchmark](../docs/performance.md#the-round-benchmark) measures loaded rounds.
