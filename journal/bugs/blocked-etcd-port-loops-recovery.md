# One blocked etcd port kept a restarted cluster down

**Found by** a model that read the fix for [a full disk](full-disk-blocks-recovery.md).

**Symptom.** The etcd of node 0 reached no other member, while the nodes reached each other. After a
restart of all three, every recovery started nodes 0 and 1, and none served.

**Cause.** A start counted as failed only if the process ended.

**Fix.** Every start without a commit counts against its node, and one whose process ended counts
twice. The recoveries thereby take the nodes in turn.

**Second fix.** The turns are periodic, so on five nodes or more they could miss a set of several blocked
nodes for ever. Once every node has three failed starts, the recovery's random ID now shuffles them, while
the highest logs still start. The suite tests only the decision, in `metadata/test_recovery_plans.py`. In
one run of five real nodes, of which nodes 1 and 3 were blocked, the fifth recovery succeeded after 150 s.

**What remains.** No node can tell which end of a link is blocked, so three nodes need up to three
recoveries. With several blocked nodes, the expected number of shuffled recoveries is up to 10 on five
nodes and 35 on seven, and it grows quickly with more. The cluster waits if the blocked node has the only highest log. Stopping and
declaring the blocked nodes ends both.

**Cost.** After the shuffling has begun, omitting a single node takes up to three recoveries on average,
instead of at most.

**Test.** `faults/test_blocked_etcd_port.py`.
