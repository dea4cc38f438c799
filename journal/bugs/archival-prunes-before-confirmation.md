# An archival applied the retention before a restore was confirmed

A model that tested the operator's tools suspected it from the code, and another reproduced it.

**How it showed.** A backup had two rounds that awaited archival, and a short retention that the operator removed afterwards. The restored cluster deleted version 1 while it was still paused, before the operator could repeat that setting.

**Cause.** Two steps apply the retention, and only the one that follows a changed setting waited for the confirmation.

**Fix.** The check is in the function that both call.

**What failed.** An earlier attempt did not reproduce it, and the first one here did not either. The small test network has no round period, so one round counts for a tenth of the retention, and none of three versions was old enough. The test sets a period. It keeps the archival pending with a node whose archival is disabled until the backup; nobody has shown the bug on unchanged nodes, where an archival is pending only briefly.

**Cost.** Old versions stay until the confirmation.

**Test.** `test_archival_that_was_pending_in_a_backup_prunes_only_after_the_confirmation` in `tests/admin/test_retention_setting.py`.
