# A damaged `best/` went unnoticed

A model that tested the clients found it.

## How it showed

A file of `best/` was overwritten or deleted. The agent kept reporting health, also after a restart, and offered the directory for deployment.

## Cause

The agent loaded only the checkpoint, and compared its copy with it only after that had failed.

## Fix

At a start, before each prediction and at the end of a finite run, the agent compares the checkpoint's files with `best/`. If one differs, it evaluates both copies. If only `best/` has the recorded score, it replaces the checkpoint. Otherwise the checkpoint replaces `best/` unless it scores lower, which the agent reports. Other files in `best/` cause no copy.

## Failed attempt

A model that tested the fix found that a start evaluated the checkpoints first. A damaged one that still loaded thus had the recorded score, and replaced the intact `best/`. The comparison now comes first. That model also found that a retracted model stayed in `best/` if the file with its number was empty. Such a directory is now replaced.

## Cost

The agent reads the best model twice in each round, and evaluates it twice while the copies differ.

## Test

`test_damaged_best_is_copied_again_at_a_start` and the three tests after it in `tests/agent/test_agent_directory.py`.
