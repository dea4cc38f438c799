# After an accepted undo, an upload was four times as large

A model that repeated the cases of the clients' bugs found it.

## How it showed

A site accepted an update and its undo within one round. Its upload then had float16 scores instead of 4-bit votes. The scores were in the right cells.

## Cause

The SDK sends float16 for a set that follows the open round's. It compared their numbers, and an undo gives the same set a higher one.

## Fix

It also compares their IDs.

## Cost

None.

## Test

`test_accepted_undo_does_not_change_the_body_of_an_upload` in `tests/client/test_array_order.py`.
