# More noise turned off the support test

## How it showed

A model that tested the teacher on a real cluster found it. With `noise_sigma_logits` at 32 and a roster of 60, all attacked cells became trusted, and 10% were over 4 logits above every honest vote.

## Cause

The test is omitted if even unanimous votes at the quorum would fail it. That was meant for a lowered `min_contributors`, but more noise met the same condition.

## Fix

The condition counts at most the default noise. With the default `min_contributors`, no noise setting removes the test.

## Cost

With more noise than the default, cells near the quorum stay provisional.

## Test

`test_more_noise_does_not_make_attacked_cells_trusted` in `tests/aggregation/test_raw_predictions.py` fails on release 0.3.0.
