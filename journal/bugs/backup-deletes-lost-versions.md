# `backup create` deleted the only intact copy of lost versions

**Found by.** A model that tested the operator's tools.

**How it showed.** A cluster was restored from an incomplete copy of a backup. The next `backup
create` on the intact original deleted 98 of its 151 files and exited with 0, and `backup verify`
found nothing.

**Cause.** The command compared only the latest version's manifest. The cluster's index omits the
files in `LOST_FILES`, and the command deleted whatever the index did not name.

**Fix.** The index lists the lost files, and a restore also records the versions that no chain of
patches reaches. The command refuses a directory with an intact file of such a name. It never
deletes a damaged one, because a read error may be transient. It repeats the checks whenever it
fetches a newer index.

Names alone were not enough: a cluster cannot name the files that a lost archive page referred to. A
cluster never deletes a round's receipts, so the command also refuses a directory whose index has
intact receipts of a round for which the cluster has none.

**Cost.** `BackupIndex` has the field `lost_files`, which earlier releases ignore, so the machine
that makes backups must be upgraded too. After a restore that lost files which the directory has, or
an archive page, scheduled backups fail until they get a new directory.

**Test.** The last three tests of `tests/admin/test_backup_deletions.py`.
