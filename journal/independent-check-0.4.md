# Independent checks of 0.4.0

Models that wrote none of the code recorded clients on real clusters, and checked the records with
checkers of their own. All verdicts here are model-labelled.

## Recorded runs

| Commit | Runs | Requests | Receipts | Versions (replayed) | Faults |
|---|---|---|---|---|---|
| cf3ad72 | 6 | 58,234 | 8,318 | 240 (194) | 93 |
| 6654ff5 | 11, on 1 to 8 nodes | 85,461 | 7,866 | 423 (396) | 153 |
| 54fc486 | 7, on 3 or 5 nodes | 55,461 | 4,820 | 399 (399) | 153 |
| 28123f5 | 3, on 3 or 4 nodes | 23,498 | 2,247 | 150 (150) | 51 |

One run at 28123f5 had 44 sites and the default rule with smaller shards. The promises on receipts, versions,
replays and progress held. A node with I/O errors logged two tracebacks from deleting temporary files.
Accuracy, privacy, deadlines, upgrades and forks were not checked. A fix of `acknowledge-fork` followed it.

No run lost a receipt, except those that a restore discards. The rest of this section describes the runs at 6654ff5.

Three runs (108 versions) had 44 sites and the default rule with smaller shards. Eight had 10 sites, with
less noise and a lower `min_contributors`. Two used `replicated`. The faults were 24 full disks, 22 slow
or hung ones, 9 with I/O errors, 9 power cuts that lose unsynced writes, 7 damaged files, 19 clock
jumps, 47 kills, restarts or erasures, 3 partitions, 1 pause, 5 restores, 4 rollbacks, and 3 node
upgrades in one node-by-node upgrade. Meanwhile the operator added 35 nodes and removed 36, updated the
proxy set 26 times, retracted 15 times, abandoned 10 rounds, and rotated keys 10 times. The checker
omitted answers that overlap a history which a restore or a rollback discarded on purpose.

| Result | Promises |
|---|---|
| Broke, outside the recorded runs | A minority with a bad disk stops no round, and the status gives the cause. A node removal verifies every teacher first. Each has a `bug-` file |
| Broke, in one run | Every log line is JSON, on a disk with I/O errors |
| Held | A saved upload survives a minority's loss, and counts once, in one round. A retry gets the original receipt. Versions only increase, are whole, and equal a replay byte for byte. No reader sees an older latest version. Cells below `min_contributors` are withheld. A partition publishes nothing wrong |
| Held, checked in part | Abandoned rounds, clock jumps, the round schedule, old or damaged disks, damaged files, full disks, worker restarts, the privacy ledger, retention, backups, restores, key rotations, proxy-set updates and upgrades |
| Not checked | Accuracy, screening, capacity, the fairness of deadlines, resource bounds, and most promises on privacy and access |

## The privacy derivation

A model that tested the teacher checked [the derivation](../docs/privacy.md) against the rule at 6654ff5,
by reading and numerically, and found no error. It ran four histories of 20 rounds on three nodes, with
about 100 sites, an upgrade, mixed SDKs, kills, retractions, a proxy-set update and restores. All 80
versions equalled an `Aggregator` replay, in which it measured the following.

- A neighbouring history changed one site's score on every protected cell, with the scan's limits fixed.
  With the charged integers coupled, the statistics and the whole state were equal in all 80 versions.
- The largest change of a charged integer was 1.000 times its sensitivity, in the two runs with a
  correct checker. No cell's loss exceeded 56% of the manifest's `cumulative_rho`.
- 7.1 million noise samples had a deviation of 1,023.3 to 1,024.9 per run, against the stated 1,024. No
  stream was used twice.

It did not test reference labels, key rotations, forks, or the leak of a departure.

Another model checked the derivation against the rule at 5c1ef5a, with converted votes, and found no error.
In 99 neighbouring histories with 1,584 rounds, the largest change was 1.000 times the sensitivity, and the
states were equal. Since then, only the scan's use of memory has changed.
