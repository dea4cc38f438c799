# An independent check of the promises of 0.3.0

A model that wrote none of the release's code listed the promises, recorded what clients sent and got
back under faults, and checked that record. It then fixed what failed, so those fixes have tests but no
second reader. No person has reviewed any of it. The work took under an hour on 8 cores of a heavily
loaded machine, so the runs are short, and none of their times is a measurement.

## Method

Each node ran in its own network namespace, with two byte workers and two compute workers. Three SDK
sites and five plain HTTP sites uploaded in every round, with duplicate requests, old idempotency keys
and resumable uploads across nodes. Three readers followed patches, six clients held long polls, and one
read random old versions. A run ended by reading every receipt, and every version from every node.

The recorder and the checker are throwaway scripts outside the repository, extended from those of an
earlier check. They share no code with `tests/faults`, and the checker runs none of Petrel's. Each upload
votes on its own random cells, so the published cells show which uploads counted. The checker named all
seven alterations of a clean record, and the real losses of the runs below.

## The promises

*Held* means that no record contradicts the promise. *Not checked* means that only the project's own
tests cover it.

| Promise | Check | Result |
|---|---|---|
| P1: a saved upload survives any minority | Every receipt exists at the end, and its votes are in its round's teacher | Held, but see [finding 1](#findings) |
| P2: one round for an upload, one upload for a site | One receipt for each key and for each site and round; exactly the cells with enough votes are published | Held |
| A retry gets the original receipt, and a refusal saved nothing | Each HTTP upload with a receipt has a request that got 201 or an unknown outcome | Held |
| P3: versions increase, and are immutable and whole | One signature for each number; the chain of parents; each download against its manifest | Held |
| P4: no reader sees an older version | No read is older than one that ended before it began, over all clients and long polls | Held, but see finding 1 |
| P5: labels with too few contributors are withheld | The cell counts of P2 | Held |
| P6: no file has a site's votes in plaintext | A search of five nodes' files, logs, open descriptors and backup for 152 samples of votes, scores and tokens | Held. The samples were found only in the `memfd` cache |
| P6: noise hides each value, and no route returns an upload | | Not checked |
| P7: nothing partial or wrong in a partition | All of the above, in symmetric and one-way partitions | Held |
| P8: a fault costs only time | All of the above; a new version and ready nodes after each fault | Held |
| A revoked token stops at once, also on an isolated node | Rotations during long polls | Held |
| No worker outlives its node | SIGKILL or SIGTERM of the main process, or SIGKILL of the launcher, while a worker is stopped | Held |
| Old versions stay exact | Every version from every node after flipped bits, deleted blobs, the loss of each disk in turn, pruning, retractions and a restore | Held |
| Changes of the nodes lose nothing, and a removed node serves nothing | Additions and removals during faults; `declare-lost` | Held |
| A proxy-set update keeps cells, and sites keep their order | Each SDK teacher against the manifest's codes; undone updates | Held |
| A retraction restores the last good version, and no poison remains | Both tiers cell by cell; six retractions during an aggregation | Held |
| Nothing is published while paused | Publication times | Held |
| Numbers, keys and the privacy loss never go backwards | Restores, a second restore, and rollbacks before and after a rotation; every signature | Held |
| A backup is online and incremental | Backups under load | [Finding 3](#findings) |
| A restore keeps all that is intact, and names the rest | A backup of 55 versions with seven damaged files | [Finding 2](#findings) |
| The agent continues, and drops what a retraction covers | Four agents through ten kills, a retraction, a restore and two rollbacks | Held |
| Only the cluster's authority endorses a key, and a retired key signs no endpoint list | The verifier, called directly | Held |
| Ambiguous tables are refused with their cause | The four files that 2249c7a misread | Held |
| etcd's client port is on loopback only | A node's listening sockets | Held |

## Findings

1. **The curl walkthrough lost receipts.** A node with a disk from before `node add` serves its old
   history to clients that send no `Petrel-Endpoints-Version`. HTTP sites without it lost 6 and 14
   receipts in two runs, and read older versions. The manual admitted that limit, but its own curl
   commands sent no such header. They now store and send it (c8149d0), and with the header the same
   scenarios lost nothing. The limit remains for a client that sends none, or has not connected since
   the change.
2. **A restore lost versions that it could have rebuilt, and did not name them.** With `codes` of
   version 48 and the patch of version 33 damaged, versions 33 to 48 answered 410, although intact
   patches led to them from version 54. The command named only version 48: it followed chains of any
   length, and the nodes stop at a multiple of 24. One more damaged patch lost versions 1 to 6. A
   restore now rebuilds whole versions from the patches, and a version without a patch stays whole
   (9827ad2). The same damage then lost 3 versions instead of 25, and the command named all three.
3. **A backup could fall behind short rounds.** A node answered 503 for a file that a later round had
   superseded. The client retried for its whole period, while further rounds superseded the files of the
   next index. One small backup took 86 s. A node now answers 404, and the client continues at once.
4. **Two statements of the manual were wrong.** The scrubber reads 2 MiB a second and not 10, and a
   fork can undo the addition of a node, whose ID is then free again.

The fixes changed the expectations of four tests, because version 1 now stays whole and damaged whole
versions are rebuilt: `admin/test_damaged_backups.py`, `server/test_patch_chains.py`,
`server/test_versions.py` and `faults/test_node_loss.py`. Each case of lost labels still has a test,
with one more damaged file.

## Runs

| | First pass | Second pass | Third pass |
|---|---|---|---|
| Commits | 3311048 to 81e1320 | 76abde7, with the fixes above | b966aa3 |
| Recorded runs | 17 | 11 | 3 |
| Recorded requests; long polls among them | 107,015; 22,388 | 71,300; 14,465 | 18,274; 4,934 |
| Versions; receipts | 667; 4,987 | 397; 2,995 | 95; 703 |
| Verified downloads; SDK teachers | 13,325; 2,680 | 8,853; 1,757 | 1,856; 266 |
| Nodes killed; paused; partitions | 53; 9; 20 | 17; 3; 11 | 17; 0; 5 |
| Disks erased; rolled back | 35; 23 | 23; 14 | 8; 2 |
| Workers killed or stopped | 833 | 468 | 106 |
| Violations | 0 | 0 | 0 |

The table leaves out the runs of findings 1 and 2, and those of the agents, the plaintext search and
the retraction race, which have their own checks. Runs that a mistake in the scripts ended were repeated.
The first two passes include every scenario of old disks, restores and rollbacks that failed on 2249c7a.
The third repeats random faults, node changes and `declare-lost`, which had changed since.

Three runs of `benchmarks/round.py local --sdk --distilling` had 1,000,000 images, 20 findings and the
default rule. Node 0 was killed in every round, and a script killed or stopped busy workers. Every site
got its receipt and its teacher, and the benchmark's own check of about 210,000 cells of each teacher
passed. The recorder did not take part.

| Pass | Nodes | Sites | Rounds | `--kill-at` | Worker faults |
|---|---|---|---|---|---|
| First | 5 | 100 | 3 | `burst` | 5 |
| First | 3 | 120 | 3 | `close` | 65 |
| Second | 5 | 100 | 2 | `close` | 36 |

## The fault tests of 5112d96

- `test_interrupted_commands.py` is as strict as before. It still adds one image and withdraws one.
- `test_restored_disks.py` only gains an assertion.
- `test_round_limits.py` now counts the window from the first answered request, and not from the moment
  at which all nodes were ready. That bound is earlier, so the test accepts more, but the old one demanded
  more than the manual promises. A close right after the last upload still fails it. Before and after,
  that upload normally arrives within the window that the restart gives, so the test shows the restart's
  rule and not the one in its docstring.

## Not checked

- The privacy bounds, the accuracy and the resistance to attacks. The recorded runs have screening,
  calibration and the collusion scan off; the full-size runs and the plaintext search have them on.
- Power cuts, full or slow disks, damaged fragments and clock jumps. A killed process keeps its unsynced
  writes, so these runs cannot show a missing sync.
- More than six nodes, `replicated` storage, separate machines, proxies and misbehaving sites.
- Deadlines, resource bounds, the cluster key, suspensions, retention by age, diverged nodes, upgrades,
  and a revocation during an upload.
- An SDK upload that is converted to a new proxy set and lands in the next round. It may have occurred
  by chance, but was not provoked.

Of three further observations, the first two have since been fixed. A successful `node declare-lost` can print "The etcd member is running,
but cannot reach a quorum", which is only the state before the recovery. An agent keeps its
checkpoints from the versions of a lost history, because no retraction covers them. And after a restore,
an agent can wait up to a minute for the teacher of a lost round.

## The repeat on 8cfc5af

A model that wrote none of the code, and no person, repeated part of the check after the fixes that
followed 7caaf71. It had 4 cores of a heavily loaded machine. Eight recorded runs had 53,819 requests,
273 versions, 2,101 receipts and 6,874 verified downloads. They killed 7 nodes, paused 2, erased 22
disks, rolled back 11, made 10 partitions, and killed 86 workers and stopped 41.

| Run | Result |
|---|---|
| Random commands and faults | Held |
| Every old version after damaged blobs, the loss of each disk, pruning and a restore | Held |
| A rollback past a key rotation | Held |
| Three of five nodes cut off, all with data from before `node add` | They refused sites with `stale_node`, and rejoined without an operator |
| New: files of 2.4 and 4.8 MB, which the workers read ahead, during worker, node and disk faults | Held. All 384 range responses had the expected bytes |
| New: a healthy cluster adds and removes nodes through partitions, a pause, old disks, a rotation and a restore, while a site presents genuine endpoint lists to every node | No fork in 3,420 requests. Nodes with an older list answered 299 of them, each with 503 |
| New: the same for a node that has a quorum but cannot store the newer list | No fork. It answered 200 all 29 times |
| New: the noise is lowered 20-fold, the period 3-fold, and both are set back. Then a restore, a restore with `--lost-setting` and no `privacy-events/`, or a rollback with `--declare`. No site presents a manifest | Each time, the next version's privacy loss covered the lost history. See below for the rollback |
| Not recorded: four agents through kills, a retraction, a restore and two rollbacks | No best model kept a lost version |

The checker reported two violations, both for one version. Three seconds before `--declare`, the
rolled-back cluster reused a version number, and it did so although the lost history had paused the
rounds. That is the documented limit of a rollback of every disk without a witness. In one rollback the
agents also dropped two versions that the cluster had kept; the cause was not examined.

The revised combining rule ran only with calibration, screening and the collusion scan off. Early closes
before a restore, the reconciler's interval above 60 s, an overloaded worker and the full-size runs were
not repeated.

Outside `tests/aggregation` and `tests/simulation`, no test or assertion was deleted since 7caaf71. Two
changes narrow what a test covers:

- Two tests of `faults/test_rollback.py` now state the last lost version, so their exact assertions no
  longer test the default estimate. That estimate is now larger on purpose. At a period of 0, its tests
  there and in `admin/test_lost_privacy.py` have only a lower bound, so they would miss an excessive charge.
- `server/test_byte_workers.py` starts its nodes without the scrubber, and not through `petrel node run`.
  Its assertions are unchanged.

`server/test_node_process.py`, `admin/test_round_commands.py` and `faults/test_disks_before_growth.py`
became stricter. The searches for plaintext skip only blocks of zeros, and `server/test_receipts.py`
raises a rate limit that `server/test_attempt_budget.py` tests.
