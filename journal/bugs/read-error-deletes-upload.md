# One read error deleted a saved upload

**Found by:** a model that tested the storage.

**How it showed:** One `pread` of a fragment file failed with EIO at a node's start. The node
unlinked the intact file, and on a single node the round was never published.

**Cause:** `FragmentStore.sync_file` deleted the file after any `OSError`. That was meant for a
failed `fdatasync`, after which a second one falsely succeeds, but it also covered the open, the
reads and the directory syncs.

**Fix:** No error deletes a file. An unreadable record counts as missing, and is read again at the
next pass. Every sync after a file's first reads the disk with `O_DIRECT`, so pages that a failed
sync left clean cannot be acknowledged. A repair builds a whole new file, verifies and syncs it, and
only then renames it. Repairing in place was rejected: a partial write to an unreadable page fails
for ever.

**Cost:** A repair rewrites the node's whole file of that upload, needs space for it, and repairs no
stripe while another one has no source.

**Test:** `tests/storage/test_disk_errors.py`. The finder's script injects its error into `pread64`,
which the check at a start no longer calls, so it was also rerun with `preadv2`.
