# Upload digests of release 0.1.0 stay on a migrated disk

**Found by.** The project's own analysis, which had documented it as a limit.

**How it showed.** After the migration, a search of the data directory finds an upload's SHA-256 in
plaintext.

**Cause.** The migration encrypts the receipts in etcd, but etcd's log keeps the earlier values
until it deletes that segment.

**Fix.** **Open, and not attempted.** etcd cannot be told to drop its newest log segment. Every
member would have to be replaced after the migration, which a single node cannot do without risking
its only copy.

**Cost.** None.

**Test.** The first test of `tests/upgrade/test_known_limits.py` is expected to fail.
