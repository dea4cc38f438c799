# Sites that classified every image alike were disputed

## How it showed

A model that tested release 0.5.0 on a real cluster found it. Two families of 50 honest sites gave the negatives 0, and the positives 0.92 and 0.998. No version had a label.

## Cause

The unanimous negatives passed for a fallback score, so the biases came from the positives alone, where the families are over 3 logits apart. An image counted as opposed from a difference of 0.05 in probability.

## Fix

Two groups dispute nothing if the images that they put on different sides of 0.5 are fewer than a quarter of their common positives, and of their common negatives (`aggregation/level_conflicts.py`). `screen_finding` now runs the dispute test too, so a close can predict it.

We rejected two simpler tests without running them. Exempting images that both groups call positive still disputes a family with label smoothing, whose negatives are at 0.1. A larger threshold on the difference never disputes a rare finding, whose probabilities are all small.

## Cost

If such groups are about equal, absences can move the labels between their two levels of confidence. Both are within the honest votes.

## Test

`test_equal_groups_that_differ_only_in_confidence_dispute_nothing` in `tests/aggregation/test_level_conflicts.py` fails on 0.5.0.
