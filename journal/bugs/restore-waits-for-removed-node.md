# A restored cluster waited for a removed node

**Found by.** A model that tested the operator's tools.

**How it showed.** `node remove` was interrupted while it waited, and the removal completed. After a
restore, the first start waited for that node for ever.

**Cause.** Only the command's last step marked the node's directory as removed, and a backup has no
node list.

**Fix.** The backup lists the nodes whose removal has begun. For a removal after the backup, the
command writes the marker `removing` as soon as the cluster has accepted it. A restore omits both
kinds, and prints the nodes that it prepares. Writing `removed` early, as the report proposed, would
have excluded a draining voter from key rotations.

**Cost.** One field in the backup's metadata, and one marker file.

**Test.** `tests/admin/test_restored_nodes.py`.
