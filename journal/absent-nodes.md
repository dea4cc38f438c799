# Recovering without dead nodes

## The problem

Every recovery waited for all N nodes, because any silent node can be the last holder of a commit if f other disks are old. With one node of five dead for 150 s, four intact nodes served nothing after a power cut. With one of three dead, every reboot needed `declare-lost`.

## Options

| Option | Result |
|---|---|
| Recover after a timeout, if silent, empty and detected old disks total at most f | It loses commits with one silent node and one undetectably old disk of three. It is the setting `recovery.timeout_seconds`, which is off |
| Commit an absence record in etcd, and have each member refuse that node | Not built. etcd cannot refuse one peer, and a recovery would have to parse keys from a log without knowing its commit index |
| Remove absent members from etcd | A commit then needs fewer than f + 1 of N nodes. The model loses a commit on five nodes with two absent |
| **Restart the live members through a recovery without the dead nodes** | Chosen. Each recovery already draws a new cluster ID, so etcd itself refuses the others' traffic, durably. All N stay voters |

## The rules

They are in `etcd/supervisor/absence_rules.py`, and `recovery_rules.py` applies them.

1. The first recovery without a node needs a quorum of *witnesses*: nodes whose process has run since their member committed, so that their disks are not old. That quorum intersects every commit's quorum. The 80 s only keep such recoveries rare; safety needs no clock.
2. A node syncs the timeline's excluded nodes only after it has seen a commit in that timeline.
3. An excluded node starts a member only after f + 1 others have synced its admission. It first commits the admission in etcd, from where a node with an old disk reads it again before it serves.
4. A record counts only for the node list under which it was written, because the f + 1 nodes need not be voters of a later list.

## The model

`tests/metadata/absence_model.py` runs the product's `decide_recovery` and absence rules against an abstract Raft, with up to f erased or undetectably old disks, partial confirmations and starts, and members that keep running on silent nodes.

| Search | Result |
|---|---|
| 3 nodes, every interleaving of one recovery, and the decision of a second | 11,660 states, 2.5 s of CPU, no loss |
| 3 nodes, two recoveries and the decision of a third (`PETREL_ABSENCE_MODEL=3:2`) | 338,729 states, no loss |
| 4 nodes, one recovery and the decision of a second (`4:1`) | 202,232 states, no loss |
| 3 nodes, from an absence, one more recovery and the decision of the next | No loss |
| 3, 4 and 5 nodes, 30 random paths of 150 steps each | No loss |
| An absence counts before its commit | Loss after 6 steps |
| An absent node's member still votes | Loss after 5 steps |
| Absent members are removed (5 nodes) | Loss |
| An admission on f nodes; a recovery that admits nobody; an old disk that reads no admissions | Loss in each; the last needs 18 steps |

The model has one node list, so rule 4 has only an argument and a unit test. Five nodes are sampled, not exhausted.

## What went wrong on the way

- **The first random search checked nothing of interest.** With equally likely actions, none of 30,000 states had a readmitted node beside an old disk: an admission needs five steps without a crash. The test's coverage assertion found that. Actions now have weights.
- **The first exhaustive search took 149 s,** because it found a loss only at the commit after a recovery. Checking each recovery's choice of members finds it one recovery earlier: the slowest seeded defect fell from 119 s to 2.4 s.
- **A node that can call its peers, but cannot be called, would have restarted the cluster every 10 s,** by being admitted and excluded in turn. A review found it. f + 1 nodes must now reach the node before it commits its admission. That also resets their timers, so exclusions of one node are at least 80 s apart.
- **Every node asked every node for its status every 10 s,** which is 73 calls a second on 27 idle nodes. It now asks only nodes that the peer statuses do not show as serving.

## Costs

- The exclusion interrupts service once. In one run with the real timers, six nodes in three regions 70 ms apart served the fault suite's load on three shared cores, and one region was killed. Its nodes were absent after 96 s, and no node answered for 3.7 s. After a power cut the other four were ready in 6.4 s, and the region was ready 17.6 s after its start, because its members are replaced one at a time. The exclusion does not wait for a quiet moment, and is not measured on 27 nodes or with a large database.
- It restarted a bare quorum, until [a slow node prolonged that](bugs/exclusion-waits-for-slowest-node.md). If one of those logs has damage that only a start reveals, the cluster stops then instead of at its next restart. That is more than f faults. A node without free space for a start is no witness.
- **Divergence is detected less eagerly.** A declared leader with uncommitted writes returned as diverged, although nothing was lost. etcd does not sync the commit index, so such a log equals one whose last write was committed. Those writes now count only if a quorum had no current disk. If declared nodes and undetected old disks exceed f, a loss of the last writes alone raises no alert on the node; an earlier commit still does, and so does a site that presents its receipt.
