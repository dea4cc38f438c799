# A repeated site index was reported as a wrong shape

## How it showed

A model that read the code found it. `Aggregator.combine_codes([0, 0, 1], votes)` said that `votes` should have two rows.

## Cause

The expected shape counted the distinct indices.

## Fix

The error names the repeated index.

## Cost

None.

## Test

`test_codes_give_the_teacher_of_their_probabilities_in_any_order_of_sites` in `tests/aggregation/test_aggregator.py` fails on release 0.3.0.
