# Version 5 of the combining rule

## Problem

Version 4 published trusted labels that contradicted every honest site. Its guarantee and its tests spoke of calibrated votes and of window widths, which the same steps could distort without a bound, and its test populations had mild, bell-shaped scores.

## Decision

Version 5 bounds corrections, and adds none:

- [One limit on the corrections that all sites share](bug-stretch-false-positives.md), and [on a first release's lift](bug-first-release-level.md).
- [Calibration on shared images](bug-abstention-by-image-type.md), and [only on covered ones](bug-unscored-images.md).
- [A support test that wrong labels cannot widen](bug-provisional-labels-promoted.md).
- [Informed sites first](bug-uninformed-majority.md).
- [Votes that keep rare scores](bug-rare-positives-capped.md).

`tests/aggregation/test_raw_predictions.py` compares the labels with the raw predictions, with a fixed tolerance.
