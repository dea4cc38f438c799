# Independent checks of 0.6.0

Models that wrote none of the code tested unchanged programs on one machine. Each bug that they found has an entry in [bugs/](bugs/).

## The promises, on f2f8e52e

Seven recorded runs on four to nine nodes had 101,935 requests, 10,106 receipts, 264 versions and 87 fault steps. They covered regions, two tasks,
partial rounds, scans, `replicated` redundancy, changes of the nodes, and hung, full and erased disks. The checker found 7 of 7 seeded violations.

| Outcome | Promises |
|---|---|
| Held | No receipt was lost or counted twice, no reader saw an older version, and the privacy loss never fell. Every version but the retractions equals its recomputation |
| Broken, as the README says | Receipts after a return to machine snapshots, trusted labels in a complete round without a quorum, and one site's round after a close had waited a whole window |
| Not checked | The verdicts on slow disks and links, which no fault triggered; wall clocks; forks; accuracy and privacy; over nine nodes |

## Clients and the operator's tools, on f2f8e52e

| Part | Runs | Bugs |
|---|---|---|
| Clients | 6,244 requests through a faulty proxy; about 320 rounds of agents; 189 variants of tables; a search of 1,235 files and responses for a marked site's scores | 4 |
| Operator | 3,239 receipts through 3 upgrades, 3 restores, 4 rollbacks, 7 rotations and 7 retractions, with three tasks and an expiring retention | 6 |

Random faults again found nothing. All ten bugs came from reading the code behind one promise.

## The fixes

Six further models tested the fixes, and reported 15 bugs. Eight were regressions, and most others were gaps in a fix. The repairs of the first four models'
finds were only read by a further model, or not at all; the finders' scripts pass on them.

## The second check, on 5349acd8

| Part | Runs | Bugs |
|---|---|---|
| Core | 230 versions through 35 faults on three and five nodes, without a violation, and six leads | 4, all delays or a wrong status |
| Clients | 74 kills of agents and 13 faults of nodes; 115 partial rounds of built-in learners; wrong clocks; 41 image encodings | 3 |
| Operator | Upgrades with kills, a replacement of all nodes under load, and about 150 steps on one node | 6, all after a rollback or a restore |
| Rule | Honest specialists under attack, and 52 networks with classes | 4, of which two were regressions from 0.5.0 |

Sixteen of these 17 are fixed, the drift of trusted labels only in part. The other keeps labels provisional. Five models then tested the fixes, and reported 11
more bugs, of which eight were regressions. Five of the 11 are fixed, and one is a deliberate refusal. The other five are among the README's known issues: three
of the rule, and two of lost retractions. **Each round of testers still found new bugs,** so more are likely in the recoveries and in the rule's limits.

Two changed tests are weaker than before. `test_colluders_cannot_keep_an_old_class_trusted` allows four wrong labels instead of one, with more secrets. The lifetime
sequences accept a needless pause if any retraction may have been lost.

## The promises after the last fix, on a7b45cf8

Four recorded runs on four and five nodes had 8,368 receipts, 248 versions and 37 fault steps, with up to three tasks. The faults were kills, pauses, partitions, power
cuts, and hung, full, erased and old disks. The runs also had rejoins, exclusions, five rotations, three retractions and a restore. The checkers found 10 of 10
seeded violations. A fifth run ended in an error of the harness, and was not checked.

| Outcome | Promises |
|---|---|
| Held | No receipt was lost or counted twice, apart from those after the restored backup. No reader saw an older version, and the privacy loss never fell. 245 versions equal their recomputation, and the retractions their restored version. Minimum contributors, deadlines, revocations, signatures and row sums held |
| Held in a few cases | Partitions, failing disks and workers, absent nodes, regions, backups, rotations with several tasks, and accuracy with 15% bad sites |
| Broken | None in these runs. The README's known issues break others. The checker flagged six downloads that a node with a full disk answered with the documented 507; every version was readable on every node at the end |
| Not checked | More than f faulty disks, clocks, forks, the witness, changes of the nodes or the proxy set, upgrades, a restore with classes or partial rounds, screening, floods, the scrubbing of files, privacy, roles, the other accuracy figures, the learner, and the limits of size |

## The reproductions of earlier bugs

On a7b45cf8, 98 of the 107 scripts for the bugs of 0.5.0 passed, and 84 of the 85 for earlier bugs. The same failed on earlier commits, and once one more. A model that wrote none of the code examined nine of the
failures. Its adapted copies passed once each, and the first seven still show their bug on 0.5.0.

| Script | Why it fails |
|---|---|
| An interrupted rejoin; a blocked etcd port | The set-up needs receipts from two of four nodes during a rejoin, which was the bug |
| The witness misses a lost task | The fork is now found, so the latest version gets 503 |
| An unreachable witness ends a restart | `petrel status` now fails while the witness does |
| A class without a quorum | It expects a wait of two windows for sites that may all be faulty. The round closes after one, **without trusted labels**. With independent findings, 0.5.0 kept it open in two of three runs |
| Two scripts with arrays of a part | An unnamed part is now refused |
| Lost image IDs | The latest version gets 503 after a restore |
| Two nodes lose uploads, in one of seven runs | Probably an idle worker that hangs, which is replaced only after up to 37 s. That is an open bug, and loses nothing |
| The report and the pickled manifest of the 0.4.0 SDK | Not examined again. The changelog lists both breaks |

## Leads that nobody has tried

- On btrfs, the read probe may never reach the disk.
- A full disk or a partition during a rejoin on four nodes, and a restore that overlaps a rotation or a retraction.
- Two copied rounds that the histories number differently, and a publication that races the acknowledgement of an unconfirmed fork.
- A label table that has become ambiguous may stop a running agent at a change of the proxy set.
- A listing of the witness that hangs would delay each write by its timeout.
- uvloop sometimes logs "Fatal error on SSL protocol" for a closed connection, mostly beside a hung disk. The node goes on.
- `test_round_deadlines.py` failed with five copies on one core, and passed with three. The fault matrix still delays system calls with strace, which stalls a node if it lacks CPU time itself.
