# Two equal groups with opposite biases get one group's level

## How it showed

A model that tested the rule found it with `Aggregator`. Two groups of 50 honest sites had biases of +2 and -2 logits, and a scatter of 1.5. A score of 0.27 got the label 0.74, where release 0.3.0 gave 0.32.

## Cause

The median of the biases, in `_compute_voter_medians`, is the bias of one group, and the alignment follows a majority. Release 0.3.0 was right only at the exact tie among the cases measured. At a scatter of 0.5, both rules give 0.05 for groups of 40 and 60. If a random tenth of the sites miss each round, both give labels from 0.05 to 0.75 over eight rounds.

## Fix

[Version 6](../combining-version-6.md) of the rule withholds such a finding as disputed.

## Failed attempts

The mean of the 35th and 65th percentiles in place of the median gave 0.36 to 0.41, but still 0.11 to 0.51 with absences. An alignment whose deviation also covers 70% of the sites narrowed that to 0.20 to 0.36.

Both let biased sites and colluders move the level together. They failed 13 and 15 existing tests. With the first, the mean error in `test_real_biases_are_removed_from_scores_far_above_the_negatives` was 1.4 logits, against a limit of 0.5.

## Test

`tests/aggregation/test_level_conflicts.py`.
