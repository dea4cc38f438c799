# Release 0.5.0 opened upgraded data

A model that tested the operator's tools found it on f2f8e52e.

**How it showed.** After 0.6.0 had opened a round, 0.5.0 started on the same directories and reported itself ready, in 4 of 4 runs. It issued receipts for that round, which it could not publish. After the abandonment that it advised, rule 6 published on the state of rule 7, where some bits have other meanings.

**Cause.** The metadata kept format 5, and that number is all that a release checks.

**Fix.** The format is 6, so the nodes and `backup restore` of 0.5.0 refuse the data. The migration from format 5 changes only the number. Raising the constant alone would have repeated the last steps of the earlier migrations, which delete the statistics of closed rounds, and only in the default task. Correcting the manual instead would have left the receipts that cannot be published.

**Cost.** One transaction at the first start.

**Test.** `test_release_refuses_migrated_data_and_its_backup` in `tests/upgrade/test_tasks_of_format_5.py`. With the fix reverted it fails, because the restore of 0.5.0 no longer refuses the format.
