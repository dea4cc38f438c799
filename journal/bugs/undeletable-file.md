# One undeletable file kept later uploads on the disk

**Found by:** a model that tested the storage.

**How it showed:** After one inode was damaged, a node kept 31 fragment files of published rounds,
and its repair count never reached 0.

**Cause:** The deletion of fragments and that of blobs stopped at the first error, and each retry
met the same file.

**Fix:** Both continue after an error and log the file's name. An unreadable directory of one round
no longer stops the listing of the others. A blob that a restore recorded as lost is never deleted.

**Cost:** None.

**Test:** `tests/storage/test_disk_errors.py` and `tests/server/test_blob_reconciler.py`.
