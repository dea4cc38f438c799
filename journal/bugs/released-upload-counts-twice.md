# The retry of an upload of 0.3.0 counted twice

A model that tested access found it.

## How it showed

The SDK of 0.3.0 sent an array after an update of the proxy set, and lost the receipt. The site accepted the new set with that SDK, upgraded, and repeated the upload. It counted in the next round too, under other images. A retry also counted twice if the new SDK had earlier failed to send the same predictions.

## Cause

Such a record does not name the set on which the array was read, so the retry tries every cached set. But 0.3.0 cached an accepted set without its ID or its findings. In the second case, the retry chose the first encoding that had any record, even one known not to be saved.

## Fix

The retry asks the cluster for its sets, and so identifies the cached ones. An unresolved record takes precedence over every other.

## Cost

`GET /v1/proxy-sets` is new, so the first fix needs upgraded nodes. While such a record and such a cache exist, each upload makes that request, and one that cannot reach the cluster has an unknown outcome.

## Test

`test_unresolved_upload_of_release_0_3_counts_once` in `tests/upgrade/test_site_directories.py`.
