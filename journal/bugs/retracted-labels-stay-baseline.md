# Retracted labels stayed the baseline of a finding

**Found by** a model that tested the teacher.

**How it showed.** The first labels of an added finding were wrong, and were retracted. Every correct version after that got a `drift` alert that offered to retract it.

**Cause.** A cell that the baseline withholds takes its first later label. The baseline restarted only if its own version was retracted.

**Fix.** If no unretracted version since the baseline has a cell, a replacement gives that cell of the baseline its last unretracted label, or none. A first fix also counted versions before the baseline, and a model that tested it found the same alert.

**Cost.** A finding that every unpruned version withholds also gets a new baseline.

**Test.** `test_retracted_first_labels_of_a_finding_are_no_baseline` in `tests/history/test_retraction_reports.py`.
