# Timings of commands and SDK calls

```sh
taskset -c 0-3 python benchmarks/interfaces.py --files-only --size full    # about 4 minutes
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

Without `--files-only`, the benchmark also times the SDK calls and the operator's and cluster commands. One such run with `--size small` (1,000 images x 4 findings) on the same machine gave:

| Calls | Seconds |
|---|---|
| `upload_predictions`, array and table | 0.18 and 0.28 |
| Every other SDK call | At most 0.07 |
| An operator's command on a running cluster, mostly the start of Python | 0.5 to 1.3 |
| `petrel cluster init`, synthetic and from CSV | 2.1 and 2.7 |
| `petrel cluster up` until ready, first start and restart | 5.1 and 6.0 |

[The round benchmark](../docs/performance.md#the-round-benchmark) measures loaded rounds.
