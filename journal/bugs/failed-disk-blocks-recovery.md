# A running node with a failed disk stopped the healthy majority

**Found by** a model that tested the core.

**How it showed.** One node's file system returned only errors, while its process kept running. After a short
partition or a restart of another node, the cluster stayed down. `node declare-lost` exited with 0 and changed
nothing, and the nodes said only that they were comparing their logs. A hung disk had the same effect after a
restart.

**Cause.** The node answered that it had a log. So each recovery stopped the healthy members, and then lacked
that node's report. A declaration has no effect on a node that answers with a log.

**Fix.** A node declines status requests while it cannot read its log, or while a sync has been pending for
15 s, and its `/readyz` says why. It reads its log before it coordinates. The others therefore treat it as
silent: they stop no member, name it, and accept its declaration. We rejected reporting an unreadable log as
absent, which would need no operator. The error may be transient, and that log may have the only copy of a commit.

**Cost.** A restart of another node needs `node declare-lost`, as with a dead node. A hang that began under
15 s ago can still make a recovery stop the other members.

**Test.** `test_node_with_a_failed_disk_counts_as_silent` in `tests/faults/test_failed_disks.py`.
