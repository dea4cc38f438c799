# The statistics after the close

This supersedes "Reuse" in [deadline-to-publication.md](deadline-to-publication.md), and the repeats of findings in
[national-publication.md](national-publication.md).

In a national round of 9c76ab69, the statistics took 2.3 to 3 s, their distribution 0.5 to 1 s and their commit 0.2 s,
while the cluster was 75% idle. The limit is about 0.5 s: 25 core-s on 216 cores, and five round trips of 70 ms.

Local figures are from four virtual cores of a shared AMD EPYC. Its host took up to half of their time in some runs, so
only figures of one table row or one series compare.

## The result

One national run on 27 machines, with rounds closed by command about 3 s after their last receipt. It had the early
analyses, the threads and the early exchange, but not yet the optimistic commits, the rule for holders or the reuse of
the upload list. Times are in seconds.

| Round | 1 | 2 | 3, a node slowed | 4, a node dead | 5, a region killed at the close |
|---|---|---|---|---|---|
| Statistics | 1.48 | 0.33 | 0.33 | 0.57 | 0.70 |
| Distribution | 0.42 | 0.19 | 0.08 | 0.36 | 0.16 |
| Commit | 0.16 | 0.15 | 0.15 | 0.31 | 0.20 |
| **Sum** | 2.06 | 0.67 | 0.57 | 1.25 | 1.06 |
| The sum at 9c76ab69, on other machines and with other faults | 4.17 | 3.47 | 2.94 | 3.95 | 5.19 |

## One finding

6,000 sites with the round benchmark's votes. Each cell has three runs in one process, in seconds. The analyses kept
their bytes.

| | 9c76ab69 | Rule 7 | With the lookup in C | And 4 threads |
|---|---|---|---|---|
| Analysis, user CPU | 0.61, 0.60, 0.59 | 0.74, 0.70, 0.64 | 0.57, 0.56, 0.71 | 0.76, 0.80, 0.82 |
| Analysis, wall, alternating | | | 0.59, 0.63, 0.84 | 0.45, 0.59, 0.53 |
| Screening, user CPU | 0.14, 0.14, 0.15 | 0.21, 0.21, 0.20 | 0.20, 0.20, 0.21 | |

- `apply_tables` took 40 ms in `bytes.translate`. It now uses the vector lookup of the clipped sums.
- The group search takes 0.36 s in 9 independent blocks. Four threads gain only 1.8 times on it, and cost half as much
  CPU again, so a finding gets threads only where cores are spare.
- **Rule 7's screening stays about 0.06 s dearer,** because it calibrates to find disputes. Stopping after the biases
  would save about half of that, by the profile. It would also be a second copy of the decision that must agree with the
  analysis, and it precedes the close.
- Three later alternating runs, in which the host took 30% to 50% of the cores, showed no gain of the threads at all: 1.50,
  1.97 and 1.57 s against 1.57, 1.14 and 2.21 s.
- A higher `mmap` threshold changed the blocks from 0.38 to 0.34 s, within the noise, and was not adopted.

**The wrong guess** was that the analysis is the 2.3 s. It is about a third. The rest is spread thinly: opening the
workspace (0.07 s), copying the 60 MB sample, and rebuilding 6,000 ciphers in each worker, which is now lazy (128, 47 and 43 ms
before; 6, 91 and 7 ms after).
No kernel could reach the goal, so the work had to move before the close.

## Before the close

Analyses already ran early before a deadline, but never before a command.

| Trigger | Decision |
|---|---|
| Any second without a receipt | Rejected by argument: uploads that trickle in over an hour would keep the cluster analyzing |
| The forecast of `round close` | Rejected by argument: it needs a signal to every node, and starts only about 1 s before the close |
| **90% of the receipts, and no live attempt** | Chosen. Each run doubles the quiet period of the next, so an hour wastes at most 12 |

It hit in the national run, where resumable uploads keep their attempts until the end. It missed in both local rounds
with single requests: their queued uploads have no attempt yet, so the first run was wasted, and the close came before
the second. A stalled upload also disables it. Either costs only the gain.

## Round trips

Three nodes in three regions 70 ms apart, with small rounds. Each cell has three consecutive rounds, in milliseconds.

| Step | Before | Early exchange | And optimistic commits |
|---|---|---|---|
| Distribution | 148, 148, 149 | 40, 21, 15 | 36, 4, 36; later 33, 152 |
| Commit of the statistics | 289, 288, 289, with a remote etcd leader | 154, 147, 213 | 77, 82, 80 |
| Commit of the manifest | 378, 290, 295, likewise | 152, 152, 160 | 83, 86, 80 |

Two further alternating pairs on one overloaded core, with five rounds each, had median distributions of 216 and 194 ms
before, and 63 and 86 ms after. The commits of the statistics took 240 and 268 ms before, and 103 and 185 ms after. Those
of the manifest did not gain there: 248 and 254 ms before, and 279 and 296 ms after.

- **Early exchange.** The coordinator names the expected sources before they finish, so all nodes read the analyses when
  it does. A copy counts only if its digest is the coordinator's. Nodes decode the shards' inputs during the commit, but
  combine nothing until the record exists.
- **Optimistic commits.** Both transactions had a linearizable read first. Their conditions already had to allow any
  pause after that read, so the mirror serves as well. The store demands a read in the last second, which now overlaps
  the stage before. The first version always awaited that read, and lost 0.16 s whenever it queued behind another.
- **Not built:** asking for the sync before the last shard's reply. By calculation it saves 65 ms, for a second way to end the shards.

## Which node analyzes

A standby now always relieves an owner ([the bug](bugs/slow-owner-delays-statistics.md)). It waits for 0.3 s, because the
nearest nodes would otherwise repeat early analyses whose results are on their way.

In the national run's first round, one fit node was no holder of 4,300 uploads, because it had been slow at first. Its
analyses took 8.4 s, since each job fetches whole samples: 1.9 GB by calculation, over the link that its shards needed too.
Every node can count the holders in the receipts, so such a node now gets no findings. That was not measured.
