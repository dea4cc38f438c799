# An etcd outage of a few seconds did not move the deadline

**Found by:** a model that tested the core.

**How it showed:** The quorum paused for 3.5 s across the deadline, and three punctual sites were
counted in the next round.

**Cause:** A node counted as serving until a read had timed out, and an idle node read only every 15
s.

**Fix:** A node has served only until the start of its oldest unanswered read. During a window every
node reads twice a second, because one idle node's report of no outage overrules the others. A
shorter stall delays the close by its length.

**Cost:** Two reads per second and node during a window. An election or a sync that takes over 2 s
now moves the deadline.

**Test:** `tests/faults/test_lost_time.py`.
