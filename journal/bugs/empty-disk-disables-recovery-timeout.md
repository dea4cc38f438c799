# An empty disk disabled `recovery.timeout_seconds`

**Found by** a model that tested recoveries.

**Symptom.** After a power cut, one node of five stayed off and one started with an empty disk. The other three waited indefinitely, although the timeout was 5 s.

**Cause.** The timeout applied only if every node that answered had it, and an empty disk has none.

**Fix.** Only the nodes with current logs must have it. They are at least a quorum.

**The same mistake elsewhere.** A node that was down when the timeout was set also disabled it, because its file equalled that of a node which had seen the timeout unset. The file now has the revision of the settings, and the newest one decides. Files of earlier releases have none, so they must all agree, as before.

**Cost.** One write after each change of the settings. If only silent nodes have seen the timeout unset, it still applies; a node that had missed both changes used to prevent that by chance.

**Test.** `test_empty_disk_does_not_disable_the_recovery_timeout` and `test_recovery_timeout_follows_the_newest_settings` in `tests/metadata/test_absent_nodes.py`.
