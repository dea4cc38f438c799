# After an undone update, a second machine kept the undone order

A model that tested the clients found it.

## How it showed

A site accepted an update, and then its undo, on one machine. Its other machine uploaded in the order of the update.

## Cause

The client described the accepted set by the open round's record of the same ID, which has a lower number. It took that for a restore, accepted its stored set again, and discarded the 409.

## Fix

Clients compare the [timestamps of acceptances](order-without-acceptance.md), and `GET /v1/site` describes the accepted set itself.

## Cost

None beyond that record. The SDK of 0.3.0 keeps the bug.

## Test

`test_acceptance_of_an_undo_holds_on_another_machine` in `tests/client/test_array_order.py`.
