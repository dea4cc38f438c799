# The scrub verified memory instead of the disk

**Found by:** a model that tested the storage.

**How it showed:** A sector of a fragment file was overwritten below the file system. No node
noticed, and after a reboot and the loss of one other disk the upload was gone. Teacher files
behaved alike.

**Cause:** Both scrubs used buffered reads, which also kept the pages cached. The project's tests
damaged files through the file system, which changes the cached pages too.

**Fix:** The scrubs of fragments and blobs, and the check at a start, read with `O_DIRECT`. Evicting
the pages was rejected, because they may be the only intact copy. The repair now uses them as its
first source, so even a single node recovers.

**Cost:** A node reads its fragments of unpublished rounds from the disk every 5 minutes and at each
start. The sync before a receipt still reads the page cache.

**Test:** `tests/faults/test_sector_damage.py`.
