# A first version labelled confident sites' positives as negatives

## How it showed

A model that tested the teacher on a real cluster found it. With logits near -8 and 8, a sensitivity of 92% and a prevalence of 10%, version 1 gave every positive a label below 0.5.

## Cause

A first release is lifted by the gap between the sites' mean probability and that of their consensus. The gap is divided by the mean of 1 - p on the positives, and had only an upper bound. With positives near 1, it was -6.5 to -9.8 logits.

## Fix

The gap is limited to 0.25 logits in both directions. The property test found a second cause with the same effect in every version: the alignment aims at the sites' mean logit, which a few confident misses pull down by up to 6 logits. The [limit on all shared corrections](stretch-false-positives.md) covers that.

## Cost

The bound costs nothing that we measured. Where sites often answer 0 instead of 1, the alignment still lowers the labels by up to 1 logit.

## Test

`test_first_version_keeps_the_positives_of_confident_sites` in `tests/aggregation/test_raw_predictions.py` fails on release 0.3.0.
