# The metadata of 20,000 sites

All figures are from three nodes on four cores of a shared machine, unless stated otherwise.

## Enrolment

Each request of 50 sites described every site and folded every name. Its prefix condition also made every etcd member and every mirror compare every site. It now describes only its own sites, extends an index of the folded names, and conflicts on one record.

| 10,000 sites, two alternating runs | Seconds (core-seconds) |
|---|---|
| 5471d7c | 26.3 (39.3), 33.6 (52.6) |
| 2eefe68f | 18.1 (21.4), 21.1 (26.3) |

A third pair, during which the newer checkout was updated, took 37.0 (52.4) and 19.8 (22.5).

The guess that these scans were nearly all of the cost was wrong. Beside other load, 20,000 sites took 62 core-s in one run, and 10,000 took 20 to 30, so enrolment is not shown to be linear. The remainder was not attributed.

The largest closure now has 1.5 MB of rosters, so etcd accepts requests of 3 MiB.

## The mirror

Successive versions of a table share a log of changed names, from which `Snapshot.get_changes` answers without a scan. `get_all` decodes only what is read. The mirror still copies a changed table's dictionary. A persistent map was not built, because a profile of 10,000 enrolments and the first uploads gave that copy 0.5% of the node processes' samples, and the whole mirror 8%. Sending and receiving the workers' messages had 17%.

Cyclic garbage collection was the suspect for the event loop's lags. The longest collection seen in that profile took 0.13 s of CPU. The longest lag of the round was 1.6 s, of which the loop ran for 0.45 s, since the load generator shared the cores. That was one run, with 2,048 x 2 cells and one PUT per upload, at 38 ms of CPU per upload.

## What still grew with the sites

**Enrolment.** Successive groups of 5,000 sites took the main processes 4.0, 5.6, 7.5 and 10.0 core-s. In the last, 43% was the coordinator's schedule, which listed all sites twice after each batch, and searched the default `min_uploads` one count at a time. It now does neither in a round without uploads, and the search jumps to each count's quorum. The groups then took 3.9, 3.8, 3.7 and 4.5 core-s, and etcd about 6 for each (one run each).

**Status.** The first request after a change of the sites blocked the event loop for 0.5 s with 20,000 sites and 45 findings, because it called a function for each pair. Only sites with an unusual category now take a step per finding. That request then took 0.2 s of CPU in the three nodes. With no finished round, `petrel status`, `site list` and `backup create` took 1.3, 1.6 and 2.0 s, of which the main processes used under 0.2 s; `/metrics` took 0.35 s. None was timed after a published round of that size.

**Loops.** With 10,000 SDK sites, the repair and the deletion of fragments each took 3.6% of the main process, by reading all receipts once a second. Both now read `get_changes`.

**Forced collections.** In the same run, the full collection every 30 s was the largest item of a byte worker (11%), and stopped a main process for up to 0.56 s. The earlier conclusion that collections are harmless held only without waiting sites. They may now take 0.2% of the time.

## A round of 10,000 sites

`benchmarks/round.py local --sdk --sites 10000 --images 4096 --nodes 3 --node-cores 0-11 --load-cores 12-31 --processes 20 --pause-seconds 10 --rounds 2` ran alternately on a separate 32-core virtual machine. Time allowed two runs of each commit, not three, and the first of 75338157 waited most for the host's CPUs. Every teacher was checked. Pairs are rounds 1 and 2.

| | 5471d7c | 75338157 | Goal |
|---|---|---|---|
| Server CPU per upload, ms | 50, 56; 53, 52 | 38, 35; 25, 30 | 4 times less; missed |
| Close to publication, s | 36.9, 11.2; 32.4, 10.3 | 29.0, 5.9; 21.2, 5.0 | 8 times less; missed |
| Teacher wait p99, s | 47.8, 20.4; 42.9, 17.3 | 30.9, 7.7; 23.2, 6.3 | |
| Burst, s | 62, 72; 66, 65 | 70, 65; 49, 60 | |
| etcd's CPU, core-s | 36, 34; 36, 32 | 42, 39; 29, 35 | |
| Requests per site | 32, 31; 33, 29 | 18, 15; 14, 13 | |
| Longest lag of a main event loop, s | Not measured | 1.8; 1.2 | 0.5; missed |

A temporary timer and a stack sampler in each main process measured the lag. The longest ones were in the start of uploads and in the replies to the workers. The likely cause is that a shared read resumes thousands of requests in one iteration of the loop, since the workers forward without a limit. A limit for each worker was not tried.

## 20,000 sites at once

The round benchmark could not overload three one-core nodes from one core: it saved about 9,000 of 20,000 uploads in 420 s, without a failed request. A throwaway client therefore opened 3,000 connections per second, each with one PUT of 1,024 x 2 cells and no poll. Each size ran once, on a heavily loaded machine, and no teacher was checked.

| Sites | Saved | Uploads per second | CPU per upload in main processes; workers; etcd, ms | Longest lag, s |
|---|---|---|---|---|
| 2,000 | All | 249 | 3.1; 4.5; 1.8 | 0.34 |
| 20,000 | All, 255 after a reset connection | 242 | 3.1; 4.3; 1.8 | 0.87 |

The larger run saved only 2,900 uploads in its first 50 s. Whether the client's one core or the nodes' handshake queue caused that was not determined. An upload without the SDK's other requests and polls costs 10 ms, so those are probably most of the figures above.

## The idempotency index

An upload searches every run, and a run had at most 2^20 entries. A run may now have 2^24, in up to 16 files that are split by digest. A lookup reads one file of each run, and a merge builds one file at a time. Runs of earlier formats are runs with one file.

| After a year of hourly rounds, by the merge rule | 600 sites | 6,000 | 20,000 |
|---|---|---|---|
| Runs before; now | 8; 4 | 64; 6 | 169; 14 |
| Writes of each entry before; now | 11; 13 | 8; 12 | 6; 10 |

A lookup in 15 full runs took 7.1 ms of CPU, and 0.43 ms after their merge, which took 2.1 s without replication. By extrapolation, 20,000 sites pay 6 ms after a year instead of 80 on that loaded machine. Runs without a limit would leave about seven, but the last merge would copy 2.8 GB to every node in one archival, which any new audit record restarts.

## Archived receipts

A site's report read the receipts of 24 rounds, and decoded each round's whole file on the event loop: 25 ms per file with 20,000 sites. A node now indexes a file once, in 94 ms on a thread, and then reads one receipt in 0.3 ms. The stored format is unchanged.

## A checked round of 20,000 sites

`benchmarks/round.py local --sites 20000 --nodes 3 --images 2048 --findings 2 --rounds 1 --pause-seconds 0`, with one core for each node and two for the sites, ran once on a shared machine. It needed [a fix of the load processes](bugs/load-process-times-itself-out.md). All 20,000 uploads got a receipt, the teacher equals the reference in 4,030 checked cells, and no node logged `peer unreachable`. Steal time was under 1%.

| Phase, s | Half | 90% | Last | What bounded it |
|---|---|---|---|---|
| Uploads | 133 | 226 | 252 | The sites used 420 of their cores' 504 core-s, and the nodes 33 ms per upload, or 660 of 756 |
| Statistics, from the close | 13 | 17 | 17 | Two findings of about 8 s each, and their repetition after the scan |
| Publication | | | 25 | A scan of 14 s |
| Downloads, from the close | 107 | 174 | 193 | The sites' two cores, so this is no figure of the servers |

A node needed up to 1,289 MiB. Sites repeated 7,315 requests after a timeout.

## What still blocks an event loop

A sampler recorded each lateness of a main process over 0.25 s, in that round, in the attempt before it, and with 20,000 uploads of 256 findings. [The longer stalls are fixed](bugs/status-stalls-every-node.md). The aim of 0.5 s is missed by the first two rows.

| Work | Longest block, CPU s |
|---|---|
| A forced garbage collection | 0.9 in a burst, and 0.3 on a quiet node |
| Listing a round's uploads for the workers, at a screening, a close or a scan | 0.6, with a collection |
| A copy of the statistics of 256 findings, in a thread that holds the GIL | About 0.4 |
| Joining a site list of 72 MB, with 255 findings in each roster | 0.3; it grows with the findings' names |
| 10,000 PUT requests at once, on open connections to three nodes | 0.35 |

Those 10,000 uploads were all saved in 42 s. Each node had one byte worker, which paces the requests, so the earlier 1.8 s with four workers is neither repeated nor fixed. Several tasks, a long history and a close with 20,000 rosters were not measured.

Freezing the survivors of each collection would shorten the next, but a full one would still be needed for cycles that hold descriptors. Fewer objects for each upload are the real remedy. The idempotency index is unchanged, because a filter in memory would need over 200 MB after a year.

With 256 findings, an analysis of 20,000 uploads takes 2.8 s for each finding. After a restart, a request for one waited behind the node's own queue for its whole timeout of 120 s, which failed that attempt. The results are cached, so the next attempt continues.
