# Colluders set the level of a sparsely scored finding

## How it showed

A model that tested release 0.5.0 on a real cluster found it. Each of 170 honest sites scored 14.5% of the images, and 30 colluders scored all and added 8 logits. 95% of the trusted labels were wrong, by a median of 4 logits.

## Cause

If under 1/8 of the sample had a cell's quorum, the calibration accepted images with 3/4 of the highest vote count. The colluders were the majority of those, so every honest site was moved to their level. The cells that did have a quorum were still trusted.

## Fix

If a finding can have trusted labels, a fit reads only images with over twice the fault budget in votes (`aggregation/coverage.py`). Their medians are within the range of their honest votes. [The other steps of that fix](few-shared-images-set-specialists-scale.md) apply too.

## Cost

In this attack, none of 173 trusted labels was wrong with the precondition alone. The support test on uncalibrated votes then left 32 to 39 of 10,000 trusted, in five runs: such a cell has only about five honest votes more than the fault budget.

## Test

`test_colluders_do_not_set_the_level_of_a_sparsely_scored_finding` in `tests/aggregation/test_coverage.py` fails on 0.5.0.
