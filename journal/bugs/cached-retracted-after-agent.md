# The cached teacher was one whose retraction the agent had applied

A model that tested the clients found it.

## How it showed

The agent returned to a checkpoint after a retraction. In an outage, `download --cached` with the agent's state directory wrote the retracted version.

## Cause

The agent read the latest manifest without recording it.

## Fix

After each check for a rollback, the agent records the manifest as any other call does. If that fails, it deletes a retracted download, which needs no disk space.

## Cost

Each of the agent's steps takes the state directory's lock once more.

## Test

`test_retraction_that_the_agent_applied_also_ends_the_cached_teacher` in `tests/agent/test_agent_directory.py`.
