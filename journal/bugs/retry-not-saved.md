# The retry of a saved upload said "Not saved"

A model that tested the clients found it.

## How it showed

After an unknown outcome, the site accepted a larger set, or its token was rotated during an outage. The same command exited with 1. After a reordering, it would have counted again, in the wrong order.

## Cause

Several places chose the outcome before the pending records were read, and the file was read only on the currently accepted set.

## Fix

A record names the set on which its predictions were read, and a retry tries that set first. One place classifies every earlier failure: it is unknown unless the state directory shows that no unresolved upload has these predictions. The command does the same for unreadable credentials.

## Cost

While a record of another set is pending, an upload reads its file once more.

## Test

`test_retry_after_an_acceptance_returns_the_original_receipt` and `test_retry_with_a_new_token_in_an_outage_is_unknown` in `tests/client/test_repeated_calls.py`.
