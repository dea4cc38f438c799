# An old version evicted the cached provisional labels

A model that tested the clients found it.

## How it showed

After `download --version 1 --include-provisional`, the latest version's `--cached --include-provisional` failed in an outage.

## Cause

Every version wrote the one cache file.

## Fix

Only a version that becomes the cached teacher writes it.

## Cost

None.

## Test

`test_old_version_keeps_the_cached_provisional_labels` in `tests/client/test_repeated_calls.py`.
