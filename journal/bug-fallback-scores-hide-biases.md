# A shared fallback score hid the sites' biases

## How it showed

A model that tested the calibration found it. Of 100 sites, 40 had a bias of 4 logits, and all scored 30% of the images at 0.5 instead of abstaining. Fifteen colluders flipped 33 of 120 positives.

## Cause

A bias is a mean over the images, weighted by p (1 - p). The fallback images had the largest weight and no bias, so they halved it. The biased sites and the colluders were then a majority.

## Fix

If the sites agree on fewer than half of the sampled images, those get the least weight in the biases. The [guard on the uncalibrated votes](bug-biases-split-unanimous-votes.md) keeps their labels. The colluders now flip at most 4 of 120 positives, and 3 of 104 with a fallback score on 40% of the images.

## What stays open

With a fallback score on 60% of the images, they flip 64 of 65. A higher limit than one half is untried. It would measure the bias of ordinary sites on the few images on which they disagree.

## Cost

With a fallback score on a tenth of the images, the colluders flip up to 1 of 147 positives instead of none.

## Test

`test_images_with_a_fallback_score_do_not_restore_real_biases` in `tests/aggregation/test_raw_predictions.py` fails without the fix for 900 such images, and is an expected failure for 1,800.
