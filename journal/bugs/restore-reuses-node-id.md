# After a restore, a removed node's ID was used again

**Found by** a model that tested the core and the operator's commands.

**How it showed.** A node was added and removed, and its directory was erased, as the command asks. After a
restore, `node add` gave its ID to a new node. Its endpoint was also no longer retired, so a site whose
credentials name it could send its token there again.

**Cause.** A restore took the node list from the node directories. Only an added node's own directory, and
those of later nodes, have its address.

**Fix.** A backup has the address of every ID, and `node add` records them in the cluster directory's
`node-addresses.json`. A restore takes the longer list, and each ID without a current directory is a removed
node.

**What remains.** If both the backup and the cluster directory precede the addition, or were written by
0.3.0, the restore has no record of that node.

**Cost.** One optional field in a backup, and one file in the cluster directory.

**Test.** `test_restore_keeps_the_id_and_the_retired_endpoint_of_an_erased_node` in
`tests/admin/test_restored_nodes.py`.
