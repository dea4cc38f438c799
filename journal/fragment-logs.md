# Fragment logs with group commit

## Problem

Each holder kept one file per upload, and answered a separate call that read it back and synced it and two directories. A prototype measurement on 27 nodes counted 169 peer calls and 118 fsyncs per 10 MB upload. In `perf` on 9 nodes, the kernel had 44% of the byte workers' time, the interpreter 25%, and the erasure code's kernel 0.3%. Allocating and clearing pages alone was 20%.

## Decision

Each byte worker appends to its own log per task and round, and syncs once per 50 ms or 4 MiB. The reply to a write follows that sync, and carries the storage epoch from before the write. It also carries the log's *generation* (see the review below). A holder counts if all its replies are equal, and otherwise after it has verified the upload on its disk. The gateway computes the checksums. This supersedes the files and sync calls of [upload-path.md](upload-path.md).

Repair looks up each new upload in the index, and rebuilds only the missing fragments, from 16 MiB of sources at a time. Scrubbing reads about 32 MiB per second at most. An aborted attempt's blocks are deallocated. A released version's file becomes a log by a rename and one index entry.

## Measurement

100 simultaneous PUTs of 10 MB went to 9 nodes on 5 cores, without a slice cache. Each column is **one run on a shared machine**, under a different profiler and load.

| CPU ms per upload | 985b2635 | Logs |
|---|---|---|
| Byte workers (of which system) | 276 (117) | 176 (61) |
| Node | 68 | 39 |
| etcd | 82 | 49 |
| Total | 429 | 265 |

etcd's transactions did not change, and its time fell by the same factor. So these runs **do not establish a gain**. [upload-cpu.md](upload-cpu.md) has alternating runs against the release.

## Review

A second reading against the durability invariants found these defects. The model check had missed the first, because its logs lost data only together with a due increment of the epoch.

| Defect | Fix |
|---|---|
| A log that was deleted, truncated or overwritten between two writes of an upload was silently replaced, and its holder still counted | The writer compares the size, links and modification time of both files at each append, and draws a new generation after any change. Unequal replies cause a verification |
| An increment of a holder's epoch dropped it, so without a spare one the site uploaded again | The same verification returns the new epoch |
| The samples were released to the transfer budget, but never charged. Each upload enlarged it by up to 20 MB | They are charged |
| Repair watched only the size of an index, so a truncated log waited for the scrub | It also watches the log |
| The logs of a round that did not exist yet, as after a restore, were deleted by directory. A paused node could do that after the round had opened | Only their listed attempts are deleted |
| An empty file of a release made every deletion of its round's attempts fail | An empty range is skipped |

Reading each upload back at its last write would have been simpler than generations. By calculation, it costs 4 to 6 ms per 10 MB, and makes every worker load every index. It was not built.

## Costs

- Deallocating an aborted attempt also changes a log's generation, so the uploads then in progress on that log are verified once. It therefore [waits for the end of a burst](bugs/aborted-attempts-make-holders-reread-a-burst.md).
- A log that is lost after an upload's last write is found by the repair loop, like a file after its sync before.
- Fragments stay in the gateway's memory until their sync, so the transfer budget rose from 32 to 64 MiB per two cores.

## Options that were not built

These were first judged from the code, without measurements.

| Option | Why not |
|---|---|
| Reporting durable offsets | A reply after the sync says the same without a log identity, and survives the replacement of a holder's worker |
| Headers inside the log instead of an index | It saves one sync per interval, but each reading process needs one read per header |
| `O_DIRECT` | It avoids the page allocations, but a close right after a burst would read every slice from the disk. A later trial saved only a quarter of the write's CPU time ([upload-cpu.md](upload-cpu.md)) |
| Removing the attempt record | Membership changes, the close, resumption, the attempt budget and deletion all read it |
| A sample coded by finding | The whole sample is up to 737 kB at 45 findings, or 20 MB on 27 nodes. But after a region's loss, 15 findings of 6,000 uploads would each need 13 small reads at the close |

`tests/metadata/test_log_protocol_model.py` runs the real stripe writer and group queues in the protocol simulation. It catches five seeded mistakes: a reply before the sync, an epoch read after the sync, an ignored generation, counting only the last epoch, and counting a holder's first reply.
