# A change on few images takes over 13 rounds

## How it showed

A model that tested the teacher on a real cluster found it. On a roster of 40 sites that deviate by 0.1 logits, a move of 6 logits on 20 images took 19 to 20 rounds.

## Cause

The sample hardly sees the move, so the window stays narrow, and a step covers at most 2.25 of its radii.

## Fix

None; the bug is open, and no fix was attempted. The bound on a trusted label needs the limit on the step, and a wider window for single cells needs more state per cell.

## Test

`test_precise_sites_of_a_small_roster_move_few_labels_within_13_rounds` in `tests/aggregation/test_raw_predictions.py` is an expected failure.
