# An interrupted upload counted in two rounds

A model that tested the clients found it.

## How it showed

A signal arrived after the receipt was stored, and before it was printed. The repeated command was saved in the next round too.

## Cause

One field meant both that the client had received the receipt and that the caller had it.

## Fix

A marker file beside the record keeps the upload unresolved until the command has printed the receipt, or the SDK's `on_receipt` has returned. Deleting it is the last step. From the print on, the command ignores SIGINT.

## What failed, and what remains

A job that is killed after the call has returned has had its receipt. If it needs the receipt durably, it must store it in `on_receipt`.

## Cost

The deletion is not synced, since a sync would reopen the interval. After a power failure just then, the same predictions get their original receipt once more.

## Test

`test_upload_that_is_killed_before_it_prints_its_receipt_counts_once` in `tests/client/test_repeated_calls.py`.
