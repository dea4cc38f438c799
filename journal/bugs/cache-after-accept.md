# After an acceptance, the cache needed the cluster

A model that tested the clients found it.

## How it showed

`download --cached` and `validate` failed during an outage.

## Cause

The acceptance replaced the only description of the cached teacher's set.

## Fix

Every accepted set's description is stored under its ID.

## Cost

One small file per set.

## Test

`test_cache_needs_no_cluster_after_an_acceptance` in `tests/client/test_repeated_calls.py`.
