# What a round costs, and whether that grows

## Problem

On the reference cluster, a realistic round took 598 to 747 core-s against a goal of 450, and
[rose from 671 to 747](figures-of-0.3.md#realistic-traffic) over versions 5 to 10 of one run. A cost that
grows with the version would matter over thousands of rounds.

The timed comparisons below alternated two commits on an idle 32-core AMD EPYC virtual machine. The
profiles and the long run come from a loaded one, so only their proportions count.

## A cost that grew: the blob reconciler

`experiments/cost_per_round.py` ran 600 rounds of 40 sites and 10,000 images on three nodes of 7caaf71.
The load generator does the same work in every round, so each CPU time is given as a multiple of its own.
The run was stopped during its check of the teachers.

| Rounds | Node | etcd | Byte workers | Compute workers | MiB per node: its process | etcd |
|---|---|---|---|---|---|---|
| 2 to 51 | 1.10 | 0.49 | 0.50 | 1.30 | 45 | 41 |
| 152 to 201 | 1.31 | 0.52 | 0.53 | 1.34 | 53 | 84 |
| 252 to 301 | 1.40 | 0.54 | 0.54 | 1.46 | 55 | 109 |
| 352 to 401 | 1.33 | 0.47 | 0.54 | 1.40 | 59 | 102 |
| 452 to 501 | 1.32 | 0.46 | 0.52 | 1.32 | 62 | 121 |
| 552 to 600 | 1.56 | 0.52 | 0.52 | 1.39 | 62 | 144 |

etcd's and the workers' CPU time, the descriptors and the bytes written per round are flat. The node's
process is not. Every minute, and several times in each round, it scanned its blobs: it decoded every page
of the archive on its event loop, and listed every file. Its cache holds four pages, or 512 rounds, so the
existing test of 500 rounds ended just before each scan began to decode them all.

The reconciler then kept the names of each page's blobs ([now checksums](bugs/memory-grows-with-archive.md)), and its periodic scan comes every 20 ms per blob,
at most once a minute. `experiments/aged_archive.py 720 8760` timed one node before and after 29c4cc0:

| History | Core-s in an hour without rounds: before | After | Longest scan, core-s: before | After |
|---|---|---|---|---|
| 720 rounds | 3.6, 3.1, 2.8 | 0.8, 0.9, 0.9 | 0.13, 0.10, 0.09 | 0.07, 0.05, 0.08 |
| 8,760 rounds | 46, 44, 49 | 1.0, 1.2, 1.5 | 1.26, 1.17, 1.36 | 0.21, 0.24, 0.33 |

After a year of hourly rounds, nine nodes would have spent about 410 core-s an hour on this. The cache
shortens a scan, and the interval removes 53 of the 60 periodic ones. Its price is that a deleted old file
is then noticed within 9 minutes instead of one. A damaged one takes the scrubber hours in any case.

What still depends on the history:

- **The scans that a round's records trigger** list every blob. From the table, that is about 1 core-s per
  node and round for each year of hourly rounds. Removing it needs an incremental index of the files.
- **The scrubber** runs more of the time as the history grows, up to its limits of 2 MiB and 20 files a
  second. With the fix, a cluster of 600 rounds and a new one ran side by side with each task timed. The
  scrubber and the scans were the only tasks that differed by more than 0.2 of 33 core-s, by 2.5 and 2.4.
- **etcd's memory** fell near round 320 and then rose again. That fits its Raft log, which it cuts from at
  most 15,000 entries to 5,000. The run ended before the second cut, so it does not show the plateau.

None of this explains the reference cluster, where six more versions add microseconds to a scan. There
etcd's time rose by 18% and the rest by 10%. On the load machines, verifying a patch that grew by 9% took
27% longer. Two other clusters fell from version 5 to 6. So the hosts probably slowed, which no run proves.

## Where the CPU time of spread uploads goes

`benchmarks/burst.py --nodes 9 --sites 210 --idle-sites 390 --spread-seconds 70 --node-cores 0-17` sends
three uploads a second, as realistic traffic does, and publishes nothing. An upload costs about 490 ms: 200
in the byte workers, 135 in the nodes' processes, 135 in etcd and 20 in the compute workers.

The guess was again that passes over the bytes dominate. In `perf`, the interpreter, etcd's own code and
the kernel had 82% of the samples at one upload a second, and the cryptographic libraries 6%. An upload is
about 40 writes to holders, 28 reads by standbys and 9 syncs, each of which wakes processes whose caches
are cold. Timing each task put the standbys at about 12% and the statuses at 5%. About 15% of etcd's time
was TLS handshakes. `py-spy` misled: it charges a process for the wait after waking another one.

| Change | Column | Before, ms | After, ms | Outcome |
|---|---|---|---|---|
| Cache every 4 s instead of every second | All | 652, 485, 536 | 487, 490, 542 | No gain; deleted |
| Batches of 5 MiB instead of 2 | Byte workers | 272, 209, 201 | 188, 184, 184 | Not taken: memory rose by 10 to 50 MiB, and a new gateway adopts less |
| Statuses every 2 s during uploads, instead of 0.5 s | Node | 178, 142, 136 | 129, 126, 125 | Not taken: a lost node is found up to 1.5 s later |
| `GOMAXPROCS=1` for etcd | etcd | 142, 140, 135 | 113, 112, 113 | Not taken: a page fault on a slow disk would stop the heartbeats, and bursts were not timed |

The first run of each series had a cold machine. The last three changes ran together, with the larger
socket buffers of the next section, and each is read from the kind of process that it changes. Together
they save 12%, where the goal needs 25 to 40%, and each costs robustness. The collusion scan adds
[about 100 core-s](collusion-scan.md) to every round. So the goal stays missed.

## Calls that were slower than in 0.2.0

**`wait_for_teacher` and `petrel download` by patch** do more work, because the teacher changes more. With
the benchmark's two sites, whose predictions never change, the patch has 3 to 7 KB under the old rule and
1 to 3.7 MB under the new one. Applying 2 to 3 MB takes 45 to 52 ms. Scattering the differences into a
zeroed section took 41 to 46 ms, and `np.add.at` 43 ms, so the code is unchanged. C would help only where
the whole distribution is installed.

**Downloads through curl** cross from the node to a byte worker, in blocks of 1 MiB. That costs each of the
two about 55 ms for 40 MB, once per worker, and they took turns. A worker now asks for the next block while
it sends one. `benchmarks/interfaces.py --size full --group sdk --group curl --repeats 7`, medians in seconds:

| curl | Before 9d9014a | After |
|---|---|---|
| `labels.npy`, first request | 0.262, 0.225, 0.240 | 0.198, 0.180, 0.209 |
| `labels.npy`, second request | 0.193, 0.147, 0.152 | 0.142, 0.151, 0.151 |
| Image IDs | 0.090, 0.090, 0.097 | 0.081, 0.088, 0.088 |

Socket buffers of 2 MiB between the two gained nothing: the second request took 0.129 to 0.167 s against
0.139 to 0.164 s, in four runs each.

Only the first request is now close to 0.2.0. Three more alternating runs, with `--repeats 5`:

| Seconds | 2249c7a | 74af0d4 |
|---|---|---|
| `wait_for_teacher`, published | 0.048, 0.049, 0.051 | 0.120, 0.107, 0.132 |
| `petrel download`, by patch | 0.55, 0.52, 0.54 | 0.69, 0.60, 0.67 |
| curl, image IDs | 0.054, 0.058, 0.051 | 0.082, 0.079, 0.096 |
| curl, `labels.npy`, first request | 0.164, 0.192, 0.187 | 0.219, 0.193, 0.188 |
| curl, `labels.npy`, second request | 0.097, 0.102, 0.112 | 0.170, 0.138, 0.161 |

The second request reaches another worker, whose cache lacks the file. Removing the crossing would need
workers that read and verify teacher files themselves.
