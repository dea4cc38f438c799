# A genuine receipt with a byte order mark was called malformed

A model that tested access found it.

## How it showed

`receipt verify` exited with 1 for a receipt with a byte order mark or in UTF-16, which PowerShell writes. A deeply nested document raised `RecursionError`.

## Cause

A file went to the decoder of the cluster's responses, which reads plain UTF-8, and did not catch that error.

## Fix

The standard library's JSON reader reads the file first. The decoder reports too deep a nesting as malformed.

## Cost

None.

## Test

`test_receipt_verifies_in_any_encoding_of_json` and `test_unreadable_signed_document_is_malformed` in `tests/client/test_repeated_calls.py`.
