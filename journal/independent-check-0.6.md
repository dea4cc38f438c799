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

## Leads that nobody has tried

- The slow-disk probe times only `fdatasync`, so a disk that blocks in `write` for under 3 s gets no verdict. On btrfs, the read probe may never reach the disk.
- A PUT waits for admission without a timeout, so attempts that hang on a disk could delay every later close by a window.
- A restarted node that loses etcd before it has aborted its old attempts may report them as lost in every round.
- With two unfit nodes of three, the holders can omit the slow CPU and keep the slow disk.
- If one node's workers keep dying, `petrel status` can blame the coordinator.
- A failed write of a task's object in the witness skips that task's comparison.
- A retraction in a task that closed before a rotation is signed by the retired key.
- A poll that replaces a failed one can share the other poll's region.
- A proxy that rewrites `User-Agent` gives an agent 503 after a restore, until other sites have published a round.
- Replacing a node directory drops a `witness_url` that was set only on that machine.
- uvloop sometimes logs "Fatal error on SSL protocol" for a closed connection. The node goes on.
