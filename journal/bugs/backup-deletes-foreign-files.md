# `backup create` deleted a user's own `files/`

**Found by.** A model that tested the deployment.

**How it showed.** A backup to a directory with a subdirectory `files` deleted the documents in it,
and exited with 0.

**Cause.** Any directory with that subdirectory counted as a backup, and every entry that the index
did not name was deleted.

**Fix.** A directory without an index is accepted only if an interrupted first backup can have left
all its entries. That is checked before the lock file is written. Only regular files with generated
names are deleted. An error in one deletion is printed, and stops neither the others nor the report
of the completion.

**Cost.** A backup directory that has lost both copies of its index is refused.

**Test.** `test_directory_with_foreign_files_is_refused_and_unchanged` and the three tests after it,
in `tests/admin/test_backup_deletions.py`.

The finder's script now exits with 2, because `cluster init` refuses three sites. With four, it passes.
