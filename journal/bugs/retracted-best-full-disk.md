# On a full disk, `best/` kept a retracted model

A model that tested the clients found it.

## How it showed

With less free space than one checkpoint, a retraction left the model in `best/`, the agent stopped voting, and `health.json` still reported health.

## Cause

The agent copied the clean checkpoint before it deleted anything, and its partial copy took the block that the health file needed.

## Fix

A rollback first deletes `best/` and the dropped checkpoints, and then commits. After a kill between the two, the agent drops the missing checkpoints from its lineage. A failed copy is deleted. A failure to update the directory is reported and retried, but no longer stops the votes. If the health file cannot be replaced, the old one is deleted first.

## Cost

`best/` is absent during a rollback's copy, and `health.json` can be absent on a full disk.

## Test

`test_retracted_model_is_dropped_without_a_free_block` in `tests/faults/test_agent_disks.py`.
