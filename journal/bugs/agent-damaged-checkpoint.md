# A damaged checkpoint stopped the agent for good

A model that tested the clients found it.

## How it showed

If the latest checkpoint did not load, the only way on was a new agent directory.

## Cause

The lineage could not lose a checkpoint except by a retraction.

## Fix

The agent loads `best/` if that is a copy of the checkpoint with other content. Otherwise the error names the remedy: delete that directory. The agent then copies it back from `best/`, or drops it from the lineage.

## What failed, and what remains

The agent does not drop it unasked. It cannot tell damage from a failure of the learner, such as a lack of memory, and a checkpoint cannot be replaced.

## Cost

None.

## Test

`test_agent_continues_without_damaged_checkpoints` in `tests/agent/test_agent_directory.py`.
