# Calibration split votes on which all honest sites agreed

## How it showed

A model that worked on version 5 of the rule found it with `Aggregator`. Half of the honest sites scored negatives near logit -10 and half near -5, with a spread of over 1 logit, and all scored 2% of the images at 0.12. Fifteen colluders of 100 sites raised those labels to about 0.7, where release 0.3.0 gave 0.29. Nearby populations failed on both rules, in both directions, and some without any colluder.

## Cause

A site's bias is measured mostly on its negatives. Removing it moved one group's votes on the rare images by several logits, and that group and the colluders were a majority. The limits on a correction came from the spread of the scores, so they grew with it. Nothing compared a correction with the votes that it was applied to.

## Fix

Each trusted cell has a second guard, on its uncalibrated votes (`release.py`). It needs no sample, so it also covers images that the sample lacks, and it leaves the tables alone, so real biases stay removed. Its limits change by at most one vote's sensitivity, so the privacy loss is the same. The window no longer widens for a scatter that only the calibration causes.

The guard replaces two earlier remedies, which had each caused a bug:

| Case | Before | With the guard |
|---|---|---|
| Random populations of this kind with more than one wrong label | 9 of 60 | 0 of 60 |
| 40 sites with a real bias of 4 logits, a fallback score on 30% of the images: positives of 120 that colluders flip | 113 | 46 |
| The same bias without fallback scores: error on positives of 3 logits under attack | 1.3 logits | 0.2 logits |

The populations vary both groups' levels, the spread, the rare score, the prevalence (0.4% to 20%) and the attack's direction. They also served to choose the guard's constants.

## Failed and rejected attempts

The first attempt applied the fixed limit always. It removed the same wrong labels, but left real biases of over 1 logit in the votes. Five tests of the analysis failed: colluders kept 0.28 of their weight against a limit of 0.2, and a false level moved provisional labels further. With site biases that deviate by 3 logits, the labels' error rose from 0.10 to 0.18 logits.

The second attempt applied the limit if any one sampled image contradicted the calibration. None of the 150 populations then failed, but a model that tested it on a real node found a worse bug. With 40 sites that had a real bias of 4 logits, one image that all sites scored 0.5 let colluders flip 139 labels, for 160 positives. Six such images flipped up to 147 without any faulty site. The comparison with raw predictions missed that, because biased votes widen its range. `test_images_with_a_fallback_score_do_not_restore_real_biases` fails on that attempt.

The third attempt applied the limit if the contradicting images outnumbered those that needed the calibration. One table per site cannot serve both kinds of image, so the rarer kind kept its error, and frequent fallback scores turned the calibration off. Ending a site's correction one interquartile range above its level left real biases on the positives. Both are deleted.

Three forms of the guard failed:

- With whole counts, a center overshot the limit by a step. In a wide window, 170 of 600 unanimous labels were wrong.
- With the rank of the guard on calibrated votes, noise misdirected the bisection of up to 4 of 120 unanimous labels. That form cost no accuracy.
- With a third of the votes beyond 2b, colluders and really biased sites outvoted the calibration, and flipped 71 of 120 positives.

## Cost

Every pass over a shard reads the votes three times instead of once. The time was not measured.

The guard counts sites, so colluders without weight move it, above all on a small roster. Its radius therefore grew with the window, which [caused a worse bug](wide-window-loosens-guard.md) and was replaced. These are open loops with rosters and seed 606. The last column has the most wrong labels in one version, among 70 new populations of this entry's kind with 3,000 images and 10 rounds.

| Radius in codes | Error on `cohorts`, `extreme/rank` | Precision gap on `skill`, `quiet/halves` | Wrong labels |
|---|---|---|---|
| The rule before the guard | 0.59 | 0.13 | Not run |
| 7 | 0.71 | 0.21 | 4 |
| **At least half a width** | 0.61 | 0.19 | 4 |
| At least 1.5 widths minus 14 | Not run | 0.16 | 15 |
| The guard disabled | 0.59 | 0.15 | Not run |

A lower rank on small rosters changed no figure, and a radius that grows only there left the gap at 0.20. The remaining loss of precision is the price of the bound.

## Test

`test_biases_on_the_negatives_do_not_move_rare_scores_on_which_the_sites_agree` in `tests/aggregation/test_raw_predictions.py` fails without the fix, and so do `test_frequent_fallback_scores_do_not_disable_the_calibration` and `test_real_biases_are_removed_from_scores_far_above_the_negatives`.
