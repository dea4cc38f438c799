# The agent deleted checkpoints that were not its own

A model that tested the deployment found it.

## How it showed

With `--agent-directory` on an earlier training run, or without its own `state.json`, the agent deleted `checkpoints/` and `best/`.

## Cause

A directory without a state counted as new, and every checkpoint name that began with a digit and was not in the lineage counted as a leftover.

## Fix

Without a lineage, the agent refuses a directory that uses any of its names. It creates a marker in `.owned/` before each checkpoint, deletes only marked ones, and skips a number that another program has taken. It replaces `best/` only if that has its number file. In a directory of 0.3.0, it marks the numbers that its state has used.

## Cost

One empty file and one directory sync per checkpoint.

## Test

`test_directory_with_unknown_files_and_no_state_is_refused` and `test_checkpoints_that_another_program_adds_are_kept` in `tests/agent/test_agent_directory.py`.
