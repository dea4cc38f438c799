# Behind a caching proxy, an upload never ended

A model that tested the clients found it.

## How it showed

A proxy replayed a closed round as the current one, and the command ignored `--retry-seconds`.

## Cause

After `round_closed`, the loop asked for the current round again, with no deadline or backoff.

## Fix

A current round that is known to be closed is a retryable failure of that endpoint.

## Cost

None.

## Test

`test_replayed_current_round_ends_the_upload_after_the_retry_period` in `tests/client/test_repeated_calls.py`.
