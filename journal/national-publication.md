# Publishing a national round, and one slow node

This supersedes "Not built" in [deadline-to-publication.md](deadline-to-publication.md), the reader of
[early-rebuild.md](early-rebuild.md), and the panel of [native-scan-and-sums.md](native-scan-and-sums.md).

The round has 6,000 sites and 1,000,000 x 45 cells, on 27 nodes of 8 cores in three regions, 70 ms apart.
It has 245 shards, 9 or 10 per node. A tile has 554 MB in memory and about 370 MB on disk, and k is 13.
CPU times are from a shared AMD EPYC (Zen 4) whose speed varied twofold.

## The critical path

The limits are calculated, for 200 MB/s per node. The measurements are one run of 69af8529 on separate
machines, before every change below except the first. [A second run](#the-second-run) has them all.

| Step | Work | Limit, s | Version 1, s | Version 2, s |
|---|---|---|---|---|
| Close | A majority's reports and one commit: 3 round trips | 0.2 | | About 110, by command |
| Statistics | 45 jobs of up to 1 core-s, at most 2 per node | 1.1 | 7.7 | 14.7 |
| Store and record them | 10 MB into each node, one sync, 4 round trips | 0.4 | 1.4 | 1.2 |
| Find first releases | Version 1: one tile. Later: none | 0.3; 0 | 13.2 | 0.6 |
| Scan, for version 1 | Models 0.2 s; selection 200 core-s; search 1.5 s; 6 round trips | 3.1 | 115 | |
| Statistics again, if it finds a group | As above | 1.5 | | |
| Shards | 300 core-s, or 45 later, plus 30 to copy the tiles | 1.6; 0.4 | 37.5 | 109 |
| Sync and commit | 20 MB of slices into each node, 3 round trips | 0.3 | 0.2 | 0.3 |
| Total from the close | | 8.3; 2.2 | 176 | 126 |

**The expected costs were not the problem.** The median node combined its shards in 4.9 and 2.7 s. In version
1, one node with 50% CPU steal had been the dropped spare of most uploads, so it lacked its data fragments. It
decoded up to 43 GB in its main process, at 50 to 100 MB/s, once for each stage. In version 2, three nodes with
full disks did the same. The other nodes were idle.

## Fault budgets

Each closure summed hypergeometric terms from two binomial coefficients each. With 31 rosters that took **7.5 s of
the event loop**, on every node that analyzed early, and again for each dry run. A local node with 6,000 sites
lost its quorum, and `round close` timed out. The earlier profiles had no rosters, for which there was a shortcut.
A recurrence from the upper tail takes 0.06 s, or 0.5 s at 20,000 sites, and its results are cached. It equals the
old function on every case below 40 sites, and SciPy's at 6,000.

## Slow nodes

Takeover existed, and failed for five reasons.

| Cause | Change |
|---|---|
| The node that took over also read 13 fragments per slice, through one link and one process | It *delegates* each batch to another node's byte worker, in rotation, and receives only the result. By calculation, 9 shards then cost each of 26 nodes 1.7 GB, instead of 4.8 GB on each of 9 main processes |
| The scan's unit was all of an owner's shards | It is one shard, scheduled like the combining. Merging already ignored order and repeats |
| The first-release check, the scan and the combining each fetched again | Fetched slices enter the cache. Their node then counts as a standby, and repeats the shard at once in the next stage |
| A job was overdue after twice the *longest* finished one, so one slow finisher excused all others | Twice the upper quartile. Each fetching copy quadruples the delay of the next, because copies share the links |
| No sample was cached during a burst, and only for a node's own findings. A takeover read 1.8 GB from disk | Samples are cached during a burst, also by standbys. These repeat a running finding at once if cores are spare |

The last two explain the slow `round close` from the code and the logs; it was not reproduced.

Considered and not built:

- **Decoding in the node's own compute workers** frees its main process, but leaves 43 GB on one link: 215 s.
- **Reassigning a node's shards at the close, by what its index lacks,** saves the first timeout of a few
  seconds. It needs a threshold, and the owner must not start them itself.

## A lost region

A region has 82 shards. Decoding each by itself reads 390 GB, or 110 s on 18 nodes. A standby's shards are now
consecutive, and all missing slices of a stripe share one set of k fragments. That is about 22 reads for 4.5
slices: 8 GB per node, or 40 s. **So decoding after the close cannot meet 30 s; only cached standbys can.** They
fetch upload by upload, from all owners at once, with up to 48 MB in flight instead of 9 MB from one owner.

Standbys still pause while uploads wait, because their 3.3 GB per node would slow the burst. A region that is lost
at a close less than about a minute after a burst therefore misses the goal. That minute is an estimate.

## Statistics

| Option for 10 MB on 27 nodes | Bytes from one node | |
|---|---|---|
| The coordinator sends them | 260 MB | 1.2 to 1.4 s, measured |
| One relay per region | 30 MB, then 80 MB | 0.55 s, calculated |
| **Every node reads each finding from its owner** | 12 MB | Two round trips and 0.05 s, calculated |

All nodes must build the same ciphertext, so its nonce is a keyed digest of the plaintext. That also replaced a cache
which kept retries from changing the blob. A node whose source fails or differs fetches the blob. The scan's models,
up to 18 MB, travel in the same way.

The check for first releases sent 245 requests in every round, and in version 1 read a tile on every core. The
coordinator now reduces the parent to one cell per shard and finding while the analyses run, and asks only about
candidates, first about one.

## Tiles

Ten shards on 8 cores take two waves. A tile above 128 MiB is now split into ranges of findings. Slices are
encrypted whole, so a tile that is mostly on the disk is not split.

**A wrong guess:** taking each finding through all 11 passes, so that its votes stay in the CPU's cache. The kernel
is bound by its 22 vector operations per 128 votes, not by memory, and NumPy's cost per call rose. Milliseconds per
shard, five runs each:

| | First, 600 sites | Steady, 600 | First, 6,000 | Steady, 6,000 |
|---|---|---|---|---|
| All findings per pass (kept) | 487 to 545 | 45 to 54 | 1,893 to 2,297 | 243 to 284 |
| One finding at a time | 468 to 522 | 85 to 91 | 2,120 to 2,159 | 328 to 418 |

The guards of each cell are now in C. Three alternating runs, at another time and with equal states:

| | First, 600 sites | Steady, 600 | First, 6,000 | Steady, 6,000 |
|---|---|---|---|---|
| NumPy | 407, 396, 402 | 46, 47, 47 | 1,484, 1,349, 1,364 | 175, 211, 196 |
| C | 335, 337, 335 | 44, 42, 44 | 1,288, 1,218, 1,239 | 197, 187, 218 |

The first profile had promised 40%, but it ran without the node's allocator settings, and counted page faults. The
noise step stays in NumPy, where the privacy audits replace it.

## The scan's panel

`benchmarks/collusion_scan.py detection`, seeds 1 to 3. Each cell lists the smallest shift, of 1.5, 2, 2.5, 3 and
4 logits, that was found.

| Sites | Panel | 15% colluders | 5% colluders |
|---|---|---|---|
| 600 | 256 | 2.5, 2.5, 2.5 | 3, 4, 4 |
| 6,000 | 256 | 2.5, 2.5, 2.5 | None, none, 4 |
| 6,000 | **1,024** | 2, 2, 2 | 2.5, 2.5, 2.5 |

One honest site was limited in all, with the panel of 256. The panel is now a fifth of the voters, from 256 to 1,024,
so nothing changes up to 1,280 voters. Scoring takes 14 ms per shard and finding at 1,024, about 0.5 s more for
version 1. Sizes in between, and correlated populations, were not tried.

Reusing the temporaries of the model's fit kept its bits. A search at 6,000 sites took 2.0 to 2.5 s before and 1.4
to 1.7 s after, but the unchanged selection was also 30% faster in that run, so no gain is established.

## Upload checks

One thread of the coordinator compared all uploads with the teacher, and timed out after 60 s twice in the national
run, which kept the fragments on the disks. Batches of 128 uploads now run in the workers of all nodes.

## The second run

One run of a135b089 on 27 separate machines, with rounds closed by their deadlines and no node killed. It also has
the fixes for dropped spares, so it does not show what each change gains. Times are in seconds.

| Step | Version 1 | Version 2 | Version 3 |
|---|---|---|---|
| Deadline to close | 1.1 | 0.9 | 1.2 |
| Statistics, with those of the early analyses reused | 0.3 | 0.2 | 0.6 |
| Store and record them | 1.0 | 0.7 | 0.6 |
| Find first releases | 0.8 | 0.004 | 0.004 |
| Scan: models, selection, search | 0.9, 6.0, 4.8 | | |
| Shards; those of the median node | 3.8; 2.7 | 2.2; 1.3 | 16.5; 1.5 |
| Sync and commit | 0.3 | 0.4 | 0.5 |
| **Close to publication** | **18.0** | **3.5** | **18.4** |

The upload checks took 2.4 and 3.7 s. Round 3 closed 13 s after its last receipt. Two nodes each lacked about 1,000
uploads, which neither they nor their standbys had cached yet, and they took 12.7 and 16.5 s. **Takeover did not
shorten that.** It was not profiled. Such a node fetches 9,000 slices through its main process, and the node that
takes a shard over decodes all 6,000 rows, because it avoids the owner even for the rows that the owner has.

## What remains

- A node that lacks many uploads at the close still delays the publication, as in version 3.
- The scan takes almost four times its limit.

- The shards' selections pass through the node's main process, about 400 MB per node.
- Every node holds the whole parent state, and a publication waits for the previous scan. Hourly rounds wait for neither.
- An analysis takes up to 1 s on one core, and is the longest step of a later version.
