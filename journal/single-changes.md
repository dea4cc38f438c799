# Each server change's own gain

Each change was turned off alone in a copy of commit `ecef456`. The gains are medians of three runs. The C kernel and the C code conversion are measured in [kernel.md](kernel.md).

| Change | Gain | Outside the run-to-run range |
|---|---|---|
| Batched encoding and writes, two cores per node | Burst 14.8 to 12.4 s, server CPU 208 to 174 s | Yes |
| Of which encoding on the event loop | Burst 13.1 to 12.4 s, CPU 190 to 174 s | No, but it won all three pairs |
| Batched encoding and writes, shared cores | Burst 19.8 to 17.1 s, CPU 247 to 228 s | Yes |
| Block cache, plain downloads | Teacher wait p99 5.0 to 3.9 s, CPU 188 to 174 s | Yes |
| Allocator and collector settings | Peak memory 528 to 476 MiB in round 1, 789 to 703 MiB in round 2; no CPU gain | Yes, for memory |
| One local reader at a time | None measured | No |
| Reading tiles during the statistics | None measured; removed | No |
| Keeping tile buffers between rounds | None measured; removed | No |

## Method

The hardware was an otherwise idle virtual machine on a shared host, with 32 AMD EPYC cores. Node data was in memory, because the disk would have limited the burst, so these figures include no disk wait.

```sh
python benchmarks/round.py local --nodes 9 --sites 300 --images 1000000 --findings 20 \
    --node-cores 0-17 --load-cores 18-31 --processes 12 --directory /dev/shm \
    --node-python WRAPPER OPTIONS
```

`WRAPPER` is a shell script that puts the variant's source on `PYTHONPATH`, and starts node i under `taskset` on cores 2i and 2i + 1. In the rows marked "shared" it omits `taskset`, so all nodes share 18 cores and `CPU_THREAD_COUNT` is 8.

The variants ran in turn, three times over. Every run had 300 receipts per round and no retry, and every teacher matched the reference in all 10,000 checked cells.

| Variant | Edit, under `src/petrel/server/` |
|---|---|
| Unbatched | `upload/pipeline.py` calls `run_on_cpu`, and `data/fragment_service.py` calls `run_on_disk`, instead of `submit_step`. `upload/outbox.py` has its earlier limits, 3 batches of 1 MiB. |
| Batches in a thread | `upload/pipeline.py` sets `memory_executor` to `thread_executor`. |
| No block cache | `read_block` in `api/block_cache.py` calls `load_block` directly. |
| Two threads | `concurrency.py` sets `CPU_THREAD_COUNT` to 2. |
| Eight local readers | `data/fragment_reader.py` gives `_local_read_slots` 8 slots. |
| Tiles after the statistics | `publishing/publisher.py` starts `_build_teacher` after `_record_statistics`. |
| No tile pool | Each `RoundJob` gets a new `TilePool`, so buffers are reused only within a round. |
| Default allocator | `allocator.py` calls neither glibc nor `gc`. |

## Uploads and plain downloads

`OPTIONS` is `--rounds 1 --body float16 --download plain`. Each cell lists the three runs in order.

| Variant | Burst, s | Server CPU, s | Close to publish, s | Teacher wait p99, s | Largest peak memory, MiB |
|---|---|---|---|---|---|
| Unchanged | 12.55, 10.89, 12.44 | 175, 159, 174 | 1.59, 1.58, 1.59 | 3.82, 4.30, 3.86 | 486, 471, 464 |
| Batches in a thread | 13.10, 11.89, 13.35 | 190, 172, 193 | 1.58, 1.39, 1.63 | 3.83, 3.64, 4.01 | 455, 463, 496 |
| Unbatched | 15.06, 13.02, 14.78 | 210, 186, 208 | 1.71, 1.55, 1.60 | 3.89, 3.87, 3.90 | 498, 483, 483 |
| No block cache | 11.85, 11.83, 12.20 | 186, 188, 192 | 1.56, 1.60, 1.56 | 4.76, 5.02, 5.20 | 498, 466, 489 |
| Unchanged, shared | 16.89, 17.34, 17.12 | 227, 229, 228 | 2.96, 3.01, 3.04 | 5.29, 5.10, 5.26 | 604, 594, 629 |
| Unbatched, shared | 22.26, 19.77, 18.86 | 284, 247, 242 | 3.57, 2.93, 3.05 | 5.96, 5.14, 5.36 | 616, 616, 603 |
| Two threads, shared | 14.62, 15.86, 14.56 | 201, 219, 201 | 2.06, 2.38, 2.07 | 4.40, 4.69, 4.40 | 485, 463, 455 |

With the block cache, the busiest load process used 93% to 97% of a core during the downloads, against about 54% without it. The load generator was then the limit, so the cache's gain in teacher wait is a lower bound.

Nodes that share cores size their thread pools as if each had eight. That took 31% more CPU time than the same 18 cores in pairs, and nearly doubled the time to publish. Two threads recovered about half of the CPU time, though that row ran with the next table's variants, on another instance of the virtual machine. Pin nodes that share a machine.

## Publication and memory

`OPTIONS` is `--rounds 2 --body codes --download delta`. The memory for node data was written once beforehand, so that the host had already mapped it.

| Variant | Round | Close to publish, s | Teacher wait p99, s | Server CPU, s | Largest peak memory, MiB |
|---|---|---|---|---|---|
| Unchanged | 1 | 1.72, 1.83, 1.43 | 3.13, 3.14, 2.54 | 160, 148, 128 | 450, 478, 476 |
| | 2 | 1.85, 1.72, 1.60 | 2.69, 2.46, 2.38 | 200, 189, 173 | 678, 703, 731 |
| Eight local readers | 1 | 1.63, 1.86, 1.50 | 2.84, 3.19, 2.67 | 145, 159, 126 | 495, 475, 481 |
| | 2 | 1.77, 1.88, 1.72 | 2.48, 2.62, 2.60 | 183, 194, 164 | 726, 689, 747 |
| Tiles after the statistics | 1 | 1.55, 1.91, 1.56 | 2.83, 3.25, 2.87 | 150, 152, 133 | 457, 468, 474 |
| | 2 | 1.87, 1.81, 1.67 | 2.62, 2.52, 2.47 | 203, 190, 173 | 682, 676, 676 |
| No tile pool | 1 | 1.83, 1.78, 1.52 | 3.23, 3.08, 2.93 | 167, 150, 133 | 483, 491, 491 |
| | 2 | 1.98, 1.70, 1.60 | 2.88, 2.46, 2.40 | 209, 187, 185 | 612, 678, 672 |
| Default allocator | 1 | 1.71, 1.71, 1.58 | 3.03, 3.01, 2.98 | 166, 149, 139 | 528, 520, 528 |
| | 2 | 1.76, 1.60, 1.48 | 2.53, 2.36, 2.19 | 205, 186, 163 | 809, 752, 789 |

The host was busier during the first pass, and the unchanged runs span 0.25 to 0.4 s in close to publish. A gain of 0.1 s would not show.

The three changes without a measured gain address costs that this setup makes small: it has half the sites of a full round, no disk reads, and cheap page faults. These runs neither show nor exclude a gain where those costs are larger. The tile pool raised the median peak memory of round 2 by 31 MiB.
