# A minority of old disks issued receipts that were lost

**Found by** a model that checked the promises of 0.3.0. See [branches](../branches.md) for the earlier work.

**Symptom.** One node grew to three, got its earlier data directory back and was cut off. It recovered
alone, and gave receipts to clients that sent no endpoints version. Three nodes that grew to five did
the same with two old disks and one node that had missed the change.

**Cause.** Nothing told a node that its data directory was a copy, so a whole earlier cluster took its
state for that of a restart.

**Fix.**

- A node counts up in a stamp in its data directory, and then in a witness in its node directory. A
  stamp that is behind its witness, or in another inode than the one that it names, shows a copy.
- Every commit, and so the first step of any change of the nodes, is on a quorum. A recovery therefore
  waits if a quorum has no current log and any of them is a copy. Once a newer node answers, the old
  ones rejoin without a command.
- The first version also waited when two of three disks were copies and the third had everything, which
  an existing fault test forbids. The witness now has the last term and commit index, and a current log
  that reaches them lets the recovery go ahead. That is more than f faults, and commits of the last 2 s
  can be missing.
- A change that raises f completes only once every member has stored it. After 3 to 5 nodes, two
  snapshots and a node that missed the change are then no longer within the promised tolerance.

| Option that we rejected by reasoning | Why |
|---|---|
| Recognize a copy by its change time | `chown -R` and a relabelling change it too, and container platforms do both at an ordinary restart |
| Recognize it by the inode number | ext4 reuses the numbers of deleted files, and some file systems renumber at each mount |
| Only keep the node list in the node directory | It misses a copy of the whole node directory, a read-only one, and [every other rollback](rollback-reuses-numbers.md) |
| Compare etcd's commit index instead of a counter | etcd reports commits that its own log has not synced, so a power cut would look like a rollback |
| Count from the node's start | A start on an unmounted volume would make the real one look old |

**What remains.** A snapshot of a whole machine restores every byte that the node can read. If all nodes
of an earlier cluster return that way, as one can after a growth from 1 to 3, they are in a state from
which that cluster had to recover by itself. No rule can tell the two apart; only a client or a newer
node can. A volume snapshot from the last 2 s of a node's run is not recognized either.

**Cost.** Two small syncs every 2 s on each node. Moving a quorum of the data directories at once needs
two commands. The fault tolerance rises only once every member is up.

**Tests.** `test_copied_disks_start_no_branch` in `faults/test_disks_before_growth.py`. The other tests of
that file now delete both files, as a snapshot of the machine would reset them, and still produce a
branch. They no longer wait for a growth to complete while a node is down. The tests of diverged nodes
delete the files too, since they need the loss that a recognized copy now prevents. One of them failed
only if a witness had been written in the last 2 s before the kill.
The finder's scenario recorded 179 receipts, and its checker found no violation.
