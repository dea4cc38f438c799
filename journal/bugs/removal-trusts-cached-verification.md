# A removal of nodes lost a version whose remaining copy was damaged

**Found by** a model that tested the core.

**How it showed.** A teacher file was damaged on node 0 of three. Nodes 1 and 2 were removed before the next
scrub, and erased as the command asks. The version then got 503, and `backup create` failed.

**Cause.** A member confirmed its copies without reading those that its process had verified before, which
are the last 512 that it used.

**Fix.** The confirmation hashes every file on the disk, past the page cache, and replaces a damaged one while
the draining nodes still have it.

**Cost.** Each member reads up to 512 more files for each change of the nodes.

**Test.** `test_confirmation_for_a_node_change_reads_a_blob_that_was_verified_before` in
`tests/server/test_blob_reconciler.py`.
