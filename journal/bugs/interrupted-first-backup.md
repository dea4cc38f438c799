# An interrupted first backup was reported as damaged

**Found by** a model that tested the core and the operator's commands.

**How it showed.** The first `backup create` was killed between the two copies of its index.
`backup verify` reported a missing or damaged file, although the backup was complete.

**Cause.** The verification expected every second copy once the directory `copies/` existed, and the command
creates that first. The first run on a backup of 0.2.0 had the same gap.

**Fix.** The second copies are expected once the second index or `checks.json` exists, which are written
last. If the interruption precedes the first index, the error names it as the cause.

**Cost.** None.

**Test.** `test_interrupted_first_backup_is_not_reported_as_damaged` in
`tests/admin/test_backup_deletions.py`.
