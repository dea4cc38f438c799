# The offered retraction restored inverted labels and ended their alert

**Found by** a model that tested the teacher.

**How it showed.** A finding was inverted from version 1, and reference labels came after version 5. The
status offered `teacher retract 6`. The replacement had an AUROC of 0.002, and no alert returned.

**Cause.** The alert's version was the first one with a score. An inversion counted as already reported
if the previous version had it, even if the retraction of that version had ended the alert.

**Fix.** The history scores earlier versions, in an exponential search, until it finds one that is not
inverted. If every unpruned version is inverted, the alert names the first version. A replacement is always
assessed again.

**Cost.** A new inversion reads all manifests and a few old versions. An inversion that an operator has
accepted must be accepted again after a retraction. The search stops at a version whose files are lost.

**Test.** The first test of `tests/history/test_retraction_reports.py`.
