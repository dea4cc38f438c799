# A recovery erased the witness's evidence

A model that tested the fixes of the witness found it.

## How it showed

All machines returned to snapshots, the fork was acknowledged, and they returned again before the next publication. Version 2 was then published again with other labels, and `petrel status` exited with 0.

## Cause

Once the loss was acknowledged, a node replaced the witness's version 3 with the kept version 1.

## Fix

A lost version stays in the witness until the cluster has a later one. Never writing a lower version was rejected, because one damaged or forged copy with a high number would then disable the witness for good.

## Cost

None.

## Test

`test_witness_proves_each_rollback_of_a_task_that_has_not_switched_its_key` in `tests/admin/test_witness_faults.py`.
