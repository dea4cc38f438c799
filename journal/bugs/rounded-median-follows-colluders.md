# The sample's median followed colluders at a cell's quorum

## How it showed

A model that tested the teacher on a real node found it. Fifteen colluders and 17 honest sites had accepted 2,000 added images. Over 11% of those got a trusted label more than 3 logits above every honest vote.

## Cause

The noiseless bisection rounded the mean pull to eighths of a code, and took 0 for a step up. A majority of at most 1/16 of the votes rounded to 0. The honest sites' biases were then measured against the colluders' value, and the calibration raised their votes.

## Fix

The bisection uses the exact sign. The two other bisections already read unrounded sums.

## Test

`test_attack_on_sampled_images_at_their_quorum_does_not_move_the_calibration` in `tests/aggregation/test_accuracy_limits.py` fails without the fix.
