# After "Not saved" and an acceptance, an array kept the old order

A model that reviewed the clients' fixes found it.

## How it showed

A site uploaded an array in the new order before it had accepted, and was refused for another reason. It accepted and uploaded again. The array counted in the old order.

## Cause

The [fix for retries](retry-not-saved.md) gave every record without a receipt its first order, also one that was certainly not saved.

## Fix

Only an unresolved upload keeps its order, and only in its own round. If it turns out not to count there, the error names the change of order.

## Cost

Such a retry no longer moves to the next round by itself.

## Test

`test_array_that_was_not_saved_gets_the_order_accepted_since` in `tests/client/test_repeated_calls.py`.
