# The status blamed the quorum for a hung disk

**Found by** a model that tested the core.

**How it showed.** With one node's file system frozen, `petrel status` said that this node "cannot reach a metadata
quorum". Since [an earlier fix](failed-disk-blocks-recovery.md), a second sentence named the disk.

**Cause.** Every failed read of etcd was reported as a missing quorum.

**Fix.** A node whose disk has failed gives only that reason. A hang counts as a failure after 15 s. Until then, the
node can still be shown as ready, or as lacking a quorum.

**The exit status 0 is no bug.** The manual promises 1 for a fork, a diverged node or a full disk. Like a dead node,
this one is listed as a problem, and makes `status --wait` fail.

**Cost.** None.

**Test.** `test_status_blames_a_hung_disk_and_not_the_quorum` in `tests/faults/test_failed_disks.py` failed before the fix.
