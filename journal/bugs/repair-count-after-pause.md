# A node that had missed versions reported no repair

**Found by:** a model that tested the core.

**How it showed:** After a pause of five versions, a node was ready with a `pending_repair_count` of
0, and had two of six versions.

**Cause:** The count kept its value until the next scan of the blobs.

**Fix:** It is at least 1 from the moment at which the node sees that it skipped a version, until a
scan has counted that version.

**Cost:** None.

**Test:** `tests/faults/test_lost_time.py`.
