# The service's group could not read `health.json`

A model that tested the clients found it.

## How it showed

The unit gives its state directory the mode 0750, but a monitor in its group could not enter the agent's directory.

## Cause

The agent created `agent/SITE` with the mode 0700.

## Fix

If the state directory has exactly 0750, the default agent directory gets that mode too.

## Cost

That group can then read `best/` too.

## Test

`test_checkpoints_that_another_program_adds_are_kept` in `tests/agent/test_agent_directory.py`.
