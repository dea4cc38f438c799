# `cluster restart` waited for an upload that had ended

**Found by** a model that tested the recovery.

**How it showed.** After one refused or interrupted upload, the command failed with "sites are uploading".

**Cause.** An aborted attempt leaves a record with an empty list, and `describe_activity` counted records.

**Fix.** It calls `has_live_attempts`. So does `has_upload_activity`, which had the same mistake; the erasure of
plaintext and the status of an overdue task depend on it.

**Cost.** The check reads the records of a round's attempts instead of their count.

**Test.** `test_restart_does_not_wait_for_a_refused_upload` in `tests/admin/test_cluster_restart.py` fails on 0.5.0.
