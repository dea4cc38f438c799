# Upload digests of release 0.1.0 stayed on a migrated disk

**Found by.** The project's own analysis, which had documented it as a limit.

**How it showed.** After the migration, a search of the data directory finds an upload's SHA-256 in
plaintext.

**Cause.** The migration encrypts the receipts in etcd, but etcd's log keeps the earlier values
until it deletes that segment.

**Fix.** Ten minutes after its start, between rounds, each node searches its member's files for a
plaintext receipt (`server/plaintext_erasure.py`). If the database has one, it compacts it and
[overwrites the free pages](../etcd-defects.md). If the log has one, it sends 20,000 transactions of 7 kB that change nothing, after
which etcd deletes the old segments itself. That also covers clusters that an earlier release has
migrated. Blocks that the file system has freed, and backups of 0.1.0, are out of a node's reach.

**Rejected.** Rewriting the log, or replacing the member, risks the only copy of a single node.

**Cost.** Every node reads etcd's files once after each start. A cluster from 0.1.0 writes 140 MB to
each log once. In one run on one node, etcd's memory then peaked at about 270 MiB, and the whole test
took 73 s.

**Test.** `tests/upgrade/test_plaintext_erasure.py`.
