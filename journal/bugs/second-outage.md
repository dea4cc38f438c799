# The second outage of a window did not move the deadline

**Found by:** a model that tested the storage and the rounds.

**How it showed:** Two pauses of 20 s moved the deadline by 21 s.

**Cause:** The deadline was computed from the window's start and the last outage alone.

**Fix:** The round records until when outages are credited, and each later one is added. Two outages
with under 2 s of service between them are one.

**Cost:** A round has the field `credited_until`, which is written together with its deadline.

**Test:** `tests/metadata/test_schedule.py` and `tests/faults/test_lost_time.py`.
