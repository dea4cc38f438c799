# The scan before version 1

At 9c76ab69, a national version 1 spent 2.6 s finding its first releases and 19 s in its scan, with 65% of the cores
idle. A later run on 27 machines, before the changes below, shows what they wait for.

| Stage | Seconds | Busy cores of 8 | What the others waited for |
|---|---|---|---|
| First releases | 3.2 | 1 | One shard, whose owner was slow |
| Models | 0.8 | 1 to 2 | 45 jobs of 0.15 s, and round trips |
| Selection, most nodes | 4 | 3 to 7 | Not profiled. About 400 MB of votes per node passed through its event loop |
| Selection, the rest | 16 | 1 to 2 | Four nodes that lacked rows. One fetched 39,000 slices, beside its findings' samples |
| Search | 4.9 | 2 to 3 | 45 jobs of one thread, each after its fetch |

## Changes

Local figures are from four shared virtual cores, with 6,000 sites. None of these changes has been timed on separate
machines.

| Change | Its gain |
|---|---|
| Without a parent version, the scan of all candidates starts during the check. If the check confirms fewer, the scan continues with those | The check leaves the critical path: 0.27 s locally, and up to 3.2 s in the run above. Later versions do not speculate, because their candidates are mostly cells on which too many sites abstain |
| Workers leave the selected votes in shared memory, and the node maps it. The searches read about a sixteenth | Selection of 9 findings and 10 shards on one node: 2.41 s before and 1.76 s after, one run each |
| The search whitens blocks of 64 images, which stay in the cache | 1.94, 1.54 and 1.65 s before; 1.63, 1.49 and 1.33 s after |
| The search's model is fitted during the fetch | Up to its 0.52 s |
| Spare cores become the search's threads | Without the model, in alternation: 0.89, 1.01 and 1.19 s on one thread; 0.47, 0.63 and 0.58 s on four |
| A node that lacks samples [gets no findings](statistics-after-the-close.md#which-node-analyzes) | Not measured |

Blocks do not depend on the thread count. On a full selection of 3,920 images, all ten evaluations of the candidates had
the same bits as before. The search's peak memory is 28 bytes per vote instead of 30.

Three later runs, in which the host took 30% to 50% of the cores, were too noisy to show the blocks' gain: 2.5, 3.8 and
2.8 s before, and 3.2, 3.4 and 3.3 s after.

## What failed or was not built

- **Evaluating the candidates in threads** took 0.14 s with one and with four. Its calls are too short to release the interpreter lock for long.
- **Threads of BLAS** were tried only by accident, on top of the blocks' threads, and made the search slower than one thread. Their results may also depend on their count.
- **Gathering the votes in a second pass,** only for the kept images, would copy every tile again.
- **Fitting the search's model during the first stage** would save about 0.5 s more, and keep 10 MB per finding.

## What remains

The selection needs every shard, so it ends with the node that lacks the most rows. That was 16 of the 26 s, and is the
tail of the shards, which the scan merely meets first.

## At full size

In [the second national run](time-of-a-national-round.md), the scan before version 1 took 8.6 s against 19 s for 9c76ab69 on the same machines (one round each). The caching during the burst is part of that gain.
