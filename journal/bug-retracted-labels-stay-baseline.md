# Retracted labels stayed the baseline of a finding

**Found by** a model that tested the teacher.

**How it showed.** The first labels of an added finding were wrong, and were retracted. Every correct version after that got a `drift` alert that offered to retract it.

**Cause.** A cell that the baseline withholds takes its first later label. The baseline restarted only if its own version was retracted.

**Fix.** A replacement clears each cell of the baseline that has no label in an unretracted version.

**Cost.** A finding that every unpruned version withholds also gets a new baseline.

**Test.** `test_retracted_first_labels_of_a_finding_are_no_baseline` in `tests/history/test_retraction_reports.py`.
