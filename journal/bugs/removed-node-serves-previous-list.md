# A restarted removed node served the previous list of endpoints, or none

**Found by** a model that delayed the nodes' background loops. The test then got a wait for the stored
file, which hid the defect; a model that read the history reported that.

**How it showed.** A removed node that was killed before a loop had stored the last list served the
previous one after its restart, with itself as an endpoint. A node that was down during its whole
removal had stored nothing. After a key rotation it served no list at all.

**Cause.** The node stored the [signed list](removed-node-endpoints.md), which changes with each step
of the removal, and is stored only while the node has etcd. The node list is stored separately, and
also arrives from peers.

**Fix.** The node stores the list's other inputs, the signing keys and the base version, whenever
they change. A removed node without a mirror signs its current node list with them. A removal no
longer needs any write of that file. A file of 0.5.0 gives the keys, and a lower bound of the version.

**Rejected by reasoning.** Storing the list before serving it, or before adopting a node list. Neither
helps a node that is down.

**Cost.** One synced write per key rotation and recovery. A node that is down from before a rotation
until its removal signs with the previous key; the manual promises the list only until the next rotation.

**Tests.** `test_node_that_was_down_during_its_removal_serves_the_list` in
`tests/admin/test_restored_nodes.py`, which also reads a file of 0.5.0. The test before it has lost
its wait.
