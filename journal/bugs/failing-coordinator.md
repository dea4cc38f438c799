# A coordinator without descriptors stopped all publication

**Found by:** a model that tested the storage and the rounds.

**How it showed:** Node 0 could open no file. It stayed ready and kept the role, no round was
published, and the status showed no problem and no repair.

**Cause:** The coordinator's rank depended on readiness, sync time and free space, but not on
whether its steps succeeded.

**Fix:** A node reports that it cannot open or store a file, and that screening or publishing has
failed for 5 s. Either lowers its rank, and the status names it. Neither affects readiness, because
a round that no node can publish would then stop every node. A node that cannot list its blobs
reports a pending repair. A defect in archival no longer ends the node.

**Cost:** The peers' status has two more flags. While no node can publish a round, the role rotates
among them.

**Test:** `tests/faults/test_lost_time.py` and `tests/server/test_step_failures.py`.
