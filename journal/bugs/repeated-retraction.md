# A second `teacher retract` of a version left the later ones

**Found by.** A model that tested the teacher.

**How it showed.** Version 1 had been retracted. After poisoned versions 5 to 8, the advised
`teacher retract 1` exited with 0, and version 8 stayed the latest.

**Cause.** Any earlier retraction of the version counted as the same request.

**Fix.** The request is a repetition only while the latest version is a replacement with labels from
before that version. Otherwise it retracts everything since. A retry of one request still takes
effect once, by its request ID.

**Cost.** A command that is repeated after another publication retracts that version too.

**Test.** The first test of `tests/admin/test_replacements.py`.
