# The CPU time and stored bytes of an upload

## Problem

The goals against 5471d7c are half the CPU time per 10 MB upload on 9 nodes, a third on 27 nodes, and a quarter for a small upload. **All three are missed.**

## Result

`benchmarks/burst.py` ran on a quiet 32-core machine with one disk, three times per commit in alternation. The 10 MB rows have 216 sites, and the small one 1,000 sites with 4,096 images. The candidate is d05b2535, which also has the [fragment logs](fragment-logs.md), the [upload queue](sites-at-scale.md) and all other work up to then. These are the first bursts of new clusters.

| CPU ms per upload | 5471d7c | d05b2535 | Ratio of medians |
|---|---|---|---|
| 9 two-core nodes | 237, 221, 223 | 180, 183, 194 | 1.2 |
| Of which byte workers | 180, 173, 172 | 142, 143, 152 | 1.2 |
| 27 one-core nodes | 483, 469, 484 | 337, 343, 298 | 1.4 |
| Of which byte workers | 265, 252, 265 | 192, 188, 179 | 1.4 |
| Small, 3 two-core nodes | 18, 16, 17 | 11, 13, 11 | 1.5 |

- The bursts took 3.7 to 4.1 s and 3.3 to 3.7 s on 9 nodes, and 5.6 to 5.8 s and 4.3 to 4.8 s on 27.
- A second burst on 9 nodes, which overlaps the caching of the first, cost 310 to 360 ms and 220 to 228 ms.
- A second burst on 27 nodes got "cannot reach a metadata quorum" in two of the release's runs and in all three of the candidate's. This benchmark does not retry. The shared disk is the likely cause, but that was not confirmed.
- A two-core node ended the first burst with 520 to 571 MiB instead of 409 to 467 MiB. The doubled transfer budget and the deferred batches are the likely causes.
- The small goal is defined at 10,000 sites, where the release costs 67 to 87 ms. That size was not measured here.

## Changes

| Change | Evidence |
|---|---|
| Findings that a body omits are not stored (`storage/sparse_slices.py`) | With 30 of 45 findings on 27 nodes, the stored bytes per uploaded byte fell from 3.97 to 2.65. Stripes are 2.08 of them, and the samples the rest. The flags are inside the ciphertext, so etcd has only a count |
| Transposing, counting and sampling in C (`protocol/_vote_rows.c`) | The gateway's pipeline alone took 53 ms and then 41 ms per 10 MB, in one run each on a shared machine. With the omitted findings, 15 MB took 144 ms and then 103 ms |
| Earlier batches wait up to 0.5 s, or for a third of the transfer budget | On 27 nodes, a profile on a shared machine had 67 ms in the sync threads against 40 ms on 9, for the same bytes. Its gain alone is not measured |
| Workers connect to their peers at the start | The first burst on 27 loaded nodes failed with `not_durable`, and passed with this change. One run each, so the 702 simultaneous handshakes are only the likely cause |
| A `POST` needs no read of the quorum before its registration | By count, the SDK's small upload has 4 sequential etcd operations instead of 5, and one exchange with the holders. At 70 ms between regions, that is about 0.65 s when idle and 0.95 s with the committer's interval. Not measured |
| Calls between processes are pickled without Python hooks | The hooks were 0.8 of 18 ms in a small upload's profile |

The roster cannot choose the stored findings, although it is known earlier than the body's header: it may grow until the close.

## Where the rest goes

A sampling profile of the byte workers on 9 nodes had 164 ms per upload, and no dominant part.

| Part | ms |
|---|---|
| Peer frames: joining, encrypting, sending and decrypting | 45, of which AES-GCM 23 |
| The site's TLS and HTTP | 22 |
| Writing and syncing | 20 |
| Reading the blocks | 10 |
| SHA-256 | 8 |
| Reed-Solomon | 7 |
| Encrypting the slices; the vote digest | 5; 5 |
| The sample; the checksums | 6; 3 |

The passes over the bytes alone sum to about 100 ms on that machine, and the node and etcd add 35. So the goal of 111 ms needs fewer passes, not less Python. The first guess, that syncs and calls per upload dominate, held only in part: removing them gave 1.2 to 1.4.

## Options that were not built

| Option | Why not |
|---|---|
| `O_DIRECT` | A trial of 100 synced appends took 0.50 instead of 0.69 ms per MiB, and saved nothing at 256 KiB. That is 4 ms per upload, and the close would read from the disk |
| Authenticating fragment frames without encrypting them again | An estimated 10 to 14 ms. But recorded traffic could then be read with a cluster secret that leaks later |
| Calling ISA-L directly, without pyeclib's copies | An estimated 4 ms, through a private library of its wheel |
| Encrypting a frame in parts instead of joining it | An estimated 3 ms. Worth doing |
| Checking and sampling eight shards per call | An estimated 6 ms. Worth doing |

## Profiling on a shared machine

`py-spy` put 35% of the samples on `time.thread_time()`, probably because the kernel preempts a process at that call. A `SIGPROF` handler that weights each stack by the thread's CPU time agreed with `perf`. On five shared cores, 27 nodes measure mostly their idle cost.
