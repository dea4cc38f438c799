# Corrected reference labels reported no inversion

**Found by** a model that tested the teacher.

**How it showed.** After a file with swapped columns was replaced, a finding had an AUROC of 0.0 and no alert.

**Cause.** An inversion counted as reported if the previous version was inverted on the new labels, with which it had never been assessed.

**Fix.** The baseline records which findings were inverted at their last score.

**Cost.** The baseline file has one more field.

**Test.** `test_corrected_reference_labels_report_an_inversion_once` in `tests/history/test_retraction_reports.py`.
