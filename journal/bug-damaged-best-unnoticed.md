# A damaged `best/` went unnoticed

A model that tested the clients found it.

## How it showed

A file of `best/` was overwritten or deleted. The agent kept reporting health, also after a restart, and offered the directory for deployment.

## Cause

The agent loaded only the checkpoint, and compared its copy with it only after that had failed.

## Fix

At a start, before each prediction and at the end of a finite run, the agent compares the checkpoint's files with `best/`. If one differs, it copies the checkpoint again. The checkpoint may be the damaged one, so it must load, and reach either its recorded score or that of `best/`. Other files in `best/` cause no copy.

## Cost

The agent reads the best model twice in each round, and evaluates it once or twice while the copies differ.

## Test

`test_damaged_best_is_copied_again_at_a_start` and `test_running_agent_keeps_best_intact_if_either_copy_is_damaged` in `tests/agent/test_agent_directory.py`.
