# `~` in the state directory was not expanded

A model that tested the clients found it.

## How it showed

A retry from another working directory found no record, and counted in a second round.

## Cause

The credentials and the predictions were expanded, but the state directory was not.

## Fix

One function expands all of them. A literal `~` directory that an earlier release created stays in use, with a warning, because it may have pending uploads and checkpoints.

## Cost

None.

## Test

`test_state_directory_in_home_is_the_same_from_any_directory` in `tests/client/test_repeated_calls.py`.
