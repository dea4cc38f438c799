# Images without a quorum set the calibration

## How it showed

Seed 20117 of the property test found it. Of 22 sites, 10 honest ones scored one image type, 6 scored the other, and 6 faulty ones scored both. Votes of 0.02 on the first type got trusted labels of 0.09 and more.

## Cause

An image counted in the calibration if it had three quarters of the most votes on any image, even if other images had a quorum. The second type had 12 votes against a quorum of 16, and half of them were faulty. Its centers were far too high, so the alignment raised all labels by its limit of 1 logit.

## Fix

If an eighth of the sampled images have a cell's quorum, only those count.

## Failed attempts

A narrower support test only halved the wrong labels, because the calibrated honest votes had moved too.

## Cost

None was measured.

## Test

Seed 20117 of `test_trusted_labels_stay_near_the_honest_predictions_in_any_history` in `tests/aggregation/test_raw_predictions.py` fails without the fix.
