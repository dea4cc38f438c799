# Version 5 of the combining rule

## Problem

Version 4 published trusted labels that contradicted every honest site. Its guarantee and its tests spoke of calibrated votes and of window widths, which the same steps could distort without a bound, and its test populations had mild, bell-shaped scores.

## Decision

Version 5 bounds corrections, and adds none:

- [One limit on the corrections that all sites share](bugs/stretch-false-positives.md), and [on a first release's lift](bugs/first-release-level.md).
- [Calibration on shared images](bugs/abstention-by-image-type.md), and [only on covered ones](bugs/unscored-images.md).
- [A support test that wrong labels cannot widen](bugs/provisional-labels-promoted.md).
- [Informed sites first](bugs/uninformed-majority.md).
- [Votes that keep rare scores](bugs/rare-positives-capped.md).

`tests/aggregation/test_raw_predictions.py` compares the labels with the raw predictions, with a fixed tolerance.

## The property test

Release 0.3.0 failed 33 of its 96 histories. After the first fixes, 0 of 300 new histories failed. After the first limit on a site's own correction, 1 of 200 other new ones did: 6 faulty of 16 votes took 3% of the labels from 0.02 to 0.09. With the shorter upper radius, 0 of 80 further new ones failed. With the second attempt at [a fixed limit](bugs/biases-split-unanimous-votes.md), 1 of 300 new ones did: flat sites set the labels of all three positives, as in release 0.3.0. Seed 83019 failed in a later run. All three pass since the fixes of [the calibration's images](bugs/images-below-quorum-calibrate.md), [flat sites](bugs/rare-finding-outside-sample.md) and [the guard on raw votes](bugs/biases-split-unanimous-votes.md). After those, 0 of 160 new histories failed. So did 0 of 150 further ones, seeds 310000 to 310149. The final rule fails 1 of 300 new ones, seeds 510000 to 510299, of which every third has the [new shape `scattered`](bugs/wide-window-loosens-guard.md).

## Cost

[Accuracy](accuracy-of-versions-4-and-5.md) has the figures. The rule changed three times after the full runs, and the time did not allow repeating them:

| Build | Measured |
|---|---|
| Without a limit on a site's own correction | All closed loops of up to 200 rounds without real backbones, and all attacks on three open-loop populations |
| With that limit, at equal radii | The honest closed loops, four attacks on the level, and the three 1,500-round loops of `gaussian` |
| With a shorter upper radius and a wider retest at rest | The three open-loop populations with rosters, without an attack and with two attacks |
| With the fixed limit, which the guard on raw votes replaced | The same populations with seven attacks, and the closed loops `honest/gaussian-0.05`, `converged`, `local/*` and `level/*` |

No run showed a new drift. The worst open-loop attack costs up to 0.007 more in AUROC; the cause was not isolated. The populations with pretrained backbones were not run.

On a loaded machine, the analysis of 600 sites and 20 findings took 2.4 to 4.5 CPU-seconds instead of 1.9 to 3.0, and one shard's update 22 to 35 ms instead of 20 to 34. These are nine runs of each, in three alternating groups.

## Recovery after an upgrade

With `Aggregator`, from the states that release 0.3.0 left in the cases above, the last wrong label was gone after 4 to 13 rounds under the final rule, except for two stretched findings, which took [39 and 52](bugs/slow-change-on-few-images.md). A real cluster of three nodes and 40 sites, upgraded with a round open, has no wrong label from that round on under the final rule, which withholds the capped positives. The round that had closed before the upgrade keeps 27 wrong labels, of over 500.

## Privacy

A model that did not write the change checked the derivation against it, by reading and with 60,000 random rows of votes, and found it valid. Two constants' uses changed afterwards: the upper radius of a site's table, and the radius of a retest. Both still follow from the sample and the previous noisy state alone. That check preceded the guard on uncalibrated votes and the withholding of saturated labels.
