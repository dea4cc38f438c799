# A stall of the quorum's disks did not move the deadline

**Found by:** a model that tested the storage and the rounds.

**How it showed:** Two of three disks froze for 14 s across the deadline, and the round closed at
the instant of recovery.

**Cause:** Requests that timed out did not mark a node as failing, and a stalled member notices no
lost leader.

**Fix:** The time for which commits wait while none ends counts like an unanswered read; see
`short-outage.md`. The age of the oldest commit was not used, because a long queue that advances
is overload and no outage.

**Cost:** None beyond that fix.

**Test:** `tests/faults/test_lost_time.py`.
