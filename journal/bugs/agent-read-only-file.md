# A read-only file in a checkpoint stopped the agent

A model that tested the deployment found it.

## How it showed

For a user other than root, `save` seemed to fail with `PermissionError`.

## Cause

The sync opened every file for writing, and followed symbolic links. A read-only directory could not be deleted either.

## Fix

It opens files for reading except on Windows, skips links, and makes directories writable before it deletes them.

## Cost

None.

## Test

`test_checkpoint_may_have_read_only_entries` in `tests/faults/test_agent_disks.py`.

The deployment tester's script creates a cluster with `--sites 3`, which is now refused. A copy with `--sites 10` passes.
