# An accepted drift dated the next one

**Found by** a model that tested the teacher.

**How it showed.** After `teacher accept 15`, a drift that began with version 36 was dated at 17. The offered retraction discarded 19 healthy versions, and an agent deleted its checkpoints of them.

**Cause.** The series began with the accepted version's distance from the earlier baseline.

**Fix.** The baseline's own distance counts as 0.

**Cost.** None.

**Test.** `test_accepted_drift_does_not_date_the_next_one` in `tests/history/test_onsets.py`.
