# An unresolved upload's record was deleted

A model that tested the clients found it.

## How it showed

After 64 other records, the retry of a saved upload counted in a second round.

## Cause

The cleanup deleted the oldest files, whatever they held.

## Fix

It keeps unresolved and unreadable records, and touches only names that are a SHA-256.

## Cost

An upload that is never retried leaves a small file for ever.

## Test

`test_unresolved_record_outlasts_any_number_of_later_uploads` in `tests/client/test_repeated_calls.py`.
