# A defect in a publication or an archival could end every node

**Found by** a model that read the code.

**Symptom.** It was not seen on a cluster. An exception that a stored round causes would end each
coordinator in turn, so that no node remained to abandon it.

**Cause.** Retention, the check of patches and the first collusion scan run in loops that ended the
node on any unexpected error.

**Fix.** A failed archival is logged and repeated after a minute. A failed publication is logged and
counts as a failed step, so another node takes over.

**Cost.** None.

**Tests.** The first three tests of `tests/server/test_failure_isolation.py`.
