# A verified receipt repeated its unsigned fields

A model that tested the clients found it.

## How it showed

`receipt verify --json` printed an edited `round_state` and `teacher_version` beside `is_valid: true`.

## Cause

The signature does not cover those fields, and the client returned the whole document.

## Fix

`verify_receipt` returns only the signed fields.

## Cost

None.

## Test

`test_verified_receipt_has_no_unsigned_field` in `tests/client/test_repeated_calls.py`.
