# One low drift value dated a sudden change too early

**Found by** a model that tested the server's fixes. All sites swapped their columns in round 31, and the
status offered `teacher retract` 25, 27 or 29 in 3 of 5 runs. It repeated in 1 of 4 further runs.

**Cause.** The distance between 8-bit labels moves in small jumps. In the captured run it rested at 0.0136,
was 0.0086 for one version, and jumped to 0.22 in version 31. The return from the low value exceeded 2% of
the whole rise and the median noise, so it passed for the start of an accelerating change. The remedy
takes the earliest estimate of all findings.

**Fix.** The search ignores an earlier rise that is under a tenth of the single step that follows it. All
12 reruns of the two cases offered version 31. The series of the one early `falling_score` was not
captured, so only four of those reruns suggest that it had the same cause.

**Cost.** A gradual change before a sudden one stays if it is under a tenth of that step.

**Test.** `test_one_low_drift_value_does_not_predate_a_sudden_change` in `tests/history/test_onsets.py`.
