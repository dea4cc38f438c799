# The second cycle of partial rounds raised a false alert

A model that ran six honest agents with `round.image_fraction=0.25` found it on 9c76ab69, with 3 of 3 seeds.

## How it showed

At version 5, the status said that the teacher may be wrong, and offered a retraction.

## Cause

The limits follow a finding's noise level, which is its first measured change. In the first cycle no published label changes, so the level was 0, and the first step of distillation met a limit of 0.04 instead of 0.10.

## Fix

A change of exactly 0 is no measurement. Counting the early versions in cycles was not built: with 20 parts, the baseline would follow the teacher for 80 versions.

## Cost

The first cycle has the limits of the highest noise level.

## Test

`test_first_cycle_of_partial_rounds_lowers_no_limit` in `tests/history/test_quality.py`.
