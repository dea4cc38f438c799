# Sharpening turned unanimous votes of 0.27 into labels of 0.65

## How it showed

A model that tested the teacher on a real cluster found it. The sites differed by 1 logit on clear negatives, and agreed on 0.27 for 1% of the images.

## Cause

The disagreement on the negatives lowered the sites' correlation, so all logits were sharpened by 1.6. That undoes a shrinkage by averaging, which does not happen where the sites agree.

## Fix

The [limit on shared corrections](stretch-false-positives.md) decays beyond 4 deviations of the consensus.

## Failed and rejected attempts

The first radius was 4 deviations of the site's own scores. That includes the site's noise, and left the labels at 0.49.

## Cost

Unanimous votes within that radius can still move by up to 1 logit.

## Test

`test_disagreement_on_the_negatives_does_not_sharpen_unanimous_votes` in `tests/aggregation/test_raw_predictions.py` fails on release 0.3.0.
