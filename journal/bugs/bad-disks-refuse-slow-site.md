# Two bad disks of five made a slow site's upload fail

**Found by:** a model that tested the storage and the rounds.

**How it showed:** Two nodes had no free inode. Each attempt chose five holders and failed, and the
status showed no problem.

**Cause:** Only the gateway that saw a failure avoided the nodes, and only for 10 s.

**Fix:** A node checks its free inodes, and after any failed write or sync writes a probe file until
that succeeds. Meanwhile every gateway avoids it. It has its own flag, because reporting no free
bytes would give a false 507.

**Cost:** An upload that is in progress when two disks begin to fail still needs one retry.

**Test:** `tests/faults/test_lost_time.py`.
