# One blocked etcd port kept a restarted cluster down

**Found by** a model that read the fix for [a full disk](bug-full-disk-blocks-recovery.md).

**Symptom.** The etcd of node 0 reached no other member, while the nodes reached each other. After a
restart of all three, every recovery started nodes 0 and 1, and none served.

**Cause.** A start counted as failed only if the process ended.

**Fix.** Every start without a commit counts against its node, and one whose process ended counts
twice. The recoveries thereby take the nodes in turn.

**What remains.** No node can tell which end of a link is blocked, so three nodes need up to three
recoveries. The turns exclude any single node, but on five nodes or more they can miss a set of several
blocked ones. The cluster also waits if the blocked node has the only highest log. Stopping and
declaring the blocked nodes ends both.

**Cost.** None.

**Test.** `faults/test_blocked_etcd_port.py`.
