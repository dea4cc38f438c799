# A restarted removed node served no list of endpoints

**Found by.** A model that tested the operator's tools.

**How it showed.** In a cluster whose keys had once been rotated, a removed node answered
`/v1/endpoints` with 503 after its restart. Sites that had missed the move were stranded.

**Cause.** A removed node starts no etcd. It took the keys and the list's base version from its
empty mirror, and so its own newest key for a lost rotation.

**Fix.** Once the nodes have changed, each node stores its signed list. A removed node serves that,
unless it can compute a newer one.

**Cost.** The file `etcd/endpoints.json`. A node that an earlier release removed lacks it.

**Test.** The last test of `tests/admin/test_restored_nodes.py`.
