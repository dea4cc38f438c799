# An empty disk disabled `recovery.timeout_seconds`

**Found by** a model that tested recoveries.

**Symptom.** After a power cut, one node of five stayed off and one started with an empty disk. The other three waited indefinitely, although the timeout was 5 s.

**Cause.** The timeout applied only if every node that answered had it, and an empty disk has none.

**Fix.** Only the nodes with current logs must have it. They are at least a quorum.

**Cost.** None. A node with a current log that was down when the timeout was set still lacks it, and so still disables it until that node has served. Its file does not differ from that of a node which saw the timeout unset.

**Test.** `test_empty_disk_does_not_disable_the_recovery_timeout` in `tests/metadata/test_absent_nodes.py`.
