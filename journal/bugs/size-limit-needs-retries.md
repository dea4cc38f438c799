# A proxy's size limit failed uploads with a short retry period

A model that tested access found it.

## How it showed

Behind a limit of 100 KiB, `upload --retry-seconds 0` ended with "Not saved: HTTP 413".

## Cause

Each refusal counted as a failure of the endpoint, so the smaller chunk was a retry.

## Fix

The transfer sends the smaller chunk at once. That ends at 64 KiB, as before.

## Cost

None.

## Test

`test_chunks_shrink_without_a_retry_period` in `tests/client/test_proxies.py`.
