# `falling_score` fired by chance, and no alert covered an inverted first version

**Found by:** the model that [chose the alerts' limits](../history.md#scores).

**How it showed:** With 12 labelled positives, a true loss of 0.03 raised `falling_score`. A first
version that ranked the reference labels backwards raised nothing.

**Cause:** The limit depended on the number of labels, and not on how much their ranks varied. Every
alert compared a version with an earlier one.

**Fix:** A fall must exceed 0.05 by three of DeLong's standard errors. An AUROC that lies 4.5 standard
errors below 0.5 also raises `falling_score`, once, so that `teacher accept` ends it. The distance between
versions ignores at most 32 sampled cells, which is 0.4% of a full sample instead of 1%. In four runs of
12 distilling sites on 8,192 images, that moved the largest healthy distances by at most 0.006, and
raised no alert.

**Cost:** A real fall must be larger by that margin before it raises the alert.

**Still open:** Without reference labels, nothing shows that a first version is wrong. A change on under
0.4% of the images raises no alert. We tried the 99.95th percentile, which found an inversion of 0.1%,
but it raised a false alert in one of four healthy runs on 4,000 images.

**Test:** The last three tests of `tests/history/test_quality.py`, two of which failed before the fix.
`test_inversion_on_few_images_raises_an_alert` now passes for 0.5%, and is expected to fail for 0.1%.
