# `lost+found`, or a subdirectory, stopped backups

**Found by.** A model that tested the deployment.

**How it showed.** A backup to the mount point of a new ext4 disk was refused. Once a file server
had created `files/@eaDir`, every backup ended with `Is a directory`.

**Cause.** The test for an empty directory counted the file system's own entries, and the clean-up
unlinked every unknown entry.

**Fix.** The test ignores `FILE_SYSTEM_ENTRIES`. The clean-up and the hashing consider only regular
files with generated names.

**Cost.** None.

**Test.** `test_foreign_files_inside_a_backup_are_kept` in `tests/admin/test_backup_deletions.py`.
