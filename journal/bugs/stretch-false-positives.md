# The stretch turned unanimous negatives into positives

## How it showed

A model that tested the teacher on a real cluster found it. On a very rare finding, images that every site scored below 0.01 had trusted labels of up to 0.92.

## Cause

Scores that deviate by under 4 codes were multiplied by a factor without a bound. Saturated or label-smoothed negatives deviate little too, but have a tail of many logits, which was multiplied with them. Sharpening and the alignment extrapolated their gains in the same way, and the alignment's offset had no bound either.

## Fix

A site's table is no longer a line. It stays within 1 logit of the line of slope 1 that removes only the site's bias, plus what the site's own scale correction needs. Beyond 4 deviations of the consensus, that limit decays to 3 codes. This one limit covers the stretch, sharpening and the alignment.

## Failed and rejected attempts

- Skipping the stretch if the sample spans over 1 logit was rejected: the tail of a rare finding is often not in the sample.
- Separate limits of 0.75 logits for the gain and for the alignment's offset added up. The property test then found unanimous votes of 0.99 with labels of 0.94.

## Cost

The statistics have five more floats per site and finding (format 3); a round whose statistics release 0.3.0 recorded is finished with them as they are. Tables stay monotonic and depend only on the sample and the ranges, so the privacy loss is the same. [Version 5 of the rule](../combining-version-5.md) has the effect on the benchmarks.

## Test

`test_saturated_negatives_are_not_stretched_into_positives` in `tests/aggregation/test_raw_predictions.py` fails on release 0.3.0.
