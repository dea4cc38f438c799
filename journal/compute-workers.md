# Computing a teacher in worker processes

## The problem

On 2249c7a a larger machine published later. Three loopback nodes on 24 cores took 1.6 to 1.7 times
as long as on 6, a finding took 0.1 s alone and 2.9 s beside six others, and the scan before
version 1 took 162 s on three 8-core machines (prototype measurements). Threads waited for the GIL.

Unless stated otherwise, figures are from an otherwise idle 32-core AMD EPYC machine, with the
nodes' data on tmpfs, 1,000,000 images and 20 findings:

```
benchmarks/round.py local --nodes 3 --sites 200 --body votes --download patch --rounds 3 \
    --node-cores 8-31 --load-cores 0-7 --processes 8 --directory /dev/shm
```

## What was removed first

| Removed | Why | Cost |
|---|---|---|
| The `delta` file | It repeated the patch in 3 to 4 MB per version, which every node received and stored. A review measured 40 ms to apply it against 48 ms for the patch, and over 70 ms to encode it | The 0.1.0 SDK downloads whole `codes` |
| The second preparer loop | Both ranked slices and cached them | None |
| The spill file, and the pause after each decoded batch | [Their runs](early-rebuild.md) established no gain, and the file competed with uploads for disk space | A full cache decodes an absent owner's shards after the close |
| Three estimates of the end of the downloads | One `NodeLoad` serves all optional work | None |

Optional work could also cost sites their round in two ways. An unexpected exception in the cache,
the histories or the scan ended the coordinator, and then each node that replaced it; those loops now
log it and retry. And a slow read of the scan or of the upload check suspended the holder, which
kept new uploads away from it; only a closed round's reads do that now.

## Threads or processes

`experiments/compute_threads.py` combines shards of 200 sites, as a whole and in the C kernel alone,
which releases the GIL for about 0.2 ms per call. The table has the median of three runs:

| Shards per second | 1 worker | 2 | 8 |
|---|---|---|---|
| The whole rule, threads | 62 | 100 | 83 |
| The whole rule, **processes** | 63 | 134 | **427** |
| The kernel alone, threads | 316 | 509 | 491 |
| The kernel alone, processes | 229 | 516 | 1,719 |

Even the existing kernel stops scaling at two threads, and it is only a quarter of a shard's time.
Threads would need the whole rule, the analysis and the scan in C, each beside its NumPy reference.
That was not built. Processes run the same NumPy code as `Aggregator`.

The real nodes agree. With 100 sites on 24 cores, three alternating runs of d46a393 (threads) and
2e9e47c (processes, with the two changes of the next section) logged these stages:

| Seconds | Threads | Processes |
|---|---|---|
| Version 1: scan | 56, 57, 88 | 3.3, 3.4, 3.9 |
| Version 1: shards | 8.1, 8.3, 11.5 | 1.7, 1.8, 1.9 |
| Versions 2 and 3: statistics | 0.5 to 1.0 | 0.06 to 0.13 |
| Versions 2 and 3: whole publication | 2.9 to 4.8 | 0.5 to 1.0 |

The benchmark's teacher check failed on both of those commits, because it replayed the first scan's
limits differently from the nodes.

## What was left on the critical path

With workers alone, versions 2 and 3 took 1.33 to 1.83 s from close to
publication on 6 cores, and 0.74 to 1.04 s on 24: a ratio of 1.6. The logs showed two serial parts.

| Part, on 24 cores | Change | Before | After |
|---|---|---|---|
| A read of etcd that was paced for the burst delayed the close or the statistics | The pause ends within 20 ms when a round closes | 0.2 to 0.3 s | Under 0.01 s |
| One thread assembled the files, and finished after the last shard | One thread decodes while another hashes and writes | 0.09 to 0.23 s | 0.02 to 0.08 s |

The table has the seconds from close to publication on 874319f, in three alternating runs with every
teacher checked. The goal for the ratio is 2.

| | 6 cores | 24 cores | Ratio of the medians |
|---|---|---|---|
| 600 sites, version 2 | 2.17, 2.32, 2.57 | 0.98, 1.14, 1.21 | 2.04 |
| 600 sites, version 1 | 22.8, 23.8, 24.7 | 9.3, 9.6, 10.5 | 2.5 |
| 200 sites, versions 2 and 3 | 1.04 to 1.18 | 0.55 to 0.61 | 1.83 |
| 200 sites, version 1 | 13.9, 15.1, 17.0 | 5.9, 6.3, 6.4 | 2.4 |

With 200 sites the goal is missed. Every node assembles the whole teacher in about 0.2 core-seconds
that only two threads share, and the two transactions do not shrink with the cores either. The scan
is about three quarters of version 1.

A C kernel that applies a patch took 34 to 36 ms for 20 million cells, against 40 to 42 ms in NumPy.
It was not kept.

## Starting a worker

| Option | Assessment |
|---|---|
| A new interpreter for each | The imports take over a second, no page is shared, and after `pip install --upgrade` a restarted worker would run other code than its node |
| `ProcessPoolExecutor` | One dead worker breaks the pool, a stopped one is never found, and it passes no descriptors. The byte workers also need calls in both directions |
| `multiprocessing`'s fork server | It imports a second time, and a stopped server blocks the node's event loop |
| **A launcher, forked before the first thread** | Chosen. The node ends if the launcher does, which its service manager handles |

A compute task first has 120 s. That limit doubles after each timeout, because a fixed one would
stop publication for ever on a machine or a disk that is only slow.

## The cache

The plan was to map the cached tiles into the workers, and to combine them in place. Measuring
showed that mapping costs more than copying, because shared memory has 4 KiB pages by default:

| One process, 82 kB slices, two runs | Seconds per GB |
|---|---|
| First write to a `memfd` with `pwrite`; through a mapping | 0.49 to 0.68; 0.95 to 1.11 |
| Mapping it with `MAP_POPULATE`, and unmapping | 0.19 to 0.28 |
| **Copying it with `preadv`** into private memory | 0.11 to 0.18 |
| Freeing it | 0.15 to 0.21 |
| AES-GCM decryption, for comparison | 0.12 to 0.13 |

So the cache is an append-only `memfd` per round, and a worker copies each tile. That removed the
row permutations of the old cache, and lets one function read a tile from any mix of cache, disk and
peers. Slices that are not cached at the close go from the page cache straight into the tile. Only
authenticated plaintext is written, at an offset that is never reused, so a repeated task is
harmless. The node frees a round's memory in a thread, since 1.4 GB would block its loop for 0.25 s.

**The tile buffer.** Each task first allocated its tile. That usually cost 0.01 s with 600 sites, but
the virtual machine returns free memory to its host, and 3 of 12 allocations took 0.14 to 0.17 s.
With 4,000 sites, 7 of 18 took 0.3 to 0.7 s. Writing to retained memory took at most 0.02 s, so a
worker keeps its buffer until it has been idle for 5 s. Keeping it always would leave a two-core
node too little memory for a burst.

**Passes.** Caching a slice reads, checks, decrypts and writes it, all in a worker. Filling the
cache from the frames that a holder receives would save the first two, about 2 ms per upload, but
needs the key and an offset before the commit. It was not built.

**Standbys.** With k = 1, which includes every cluster of three nodes, a standby has the shard on its
own disk and no longer caches it. That halves such a node's cache. With k > 1 the standby still
fetches 10 MB per upload, and the node's own process still receives and decrypts those bytes.
Pushing them from the gateway would save about 4 ms per upload (estimated), and was not built.

**Beyond the cache.** Asking the kernel for all of a node's uncached slices at the close gained
nothing over the existing read-ahead per tile: 0.70 and 0.73 s against 0.63 and 0.68 s for 640 MB
on a cold virtual disk. It was not kept.

**Memory.** Three nodes of two cores with 600 sites peaked at 681, 745 and 766 MiB beside the
cache (PSS, with etcd), against a limit of 768. In another run the compute workers had 256 MiB of
the peak. With 100 sites, the peak did not grow over 14 rounds.

## Not built: publishing ahead of the close

A round that waits for its deadline could have its teacher ready by then, which would save the 1 to
2 s from the close to the publication. But the statistics must be recorded before any noise depends
on them, so a speculative result needs a second, unrecorded path through the privacy mechanism. It
gains nothing for a round that closes at its last upload.
