# A rollback to before `task add` raised no fork

A model that tested the operator's tools found it on 9c76ab69.

## How it showed

All machines returned to snapshots from before a task existed. The witness had that task's manifest, but `petrel status` exited with 0, and a site that had been revoked since was counted again.

## Cause

Only the tasks in etcd read the witness, and each read only its own objects.

## Fix

After its start, a node lists the cluster's objects. A manifest of an unknown task is a fork, unless it was published before the last recovery. The first fix dated that recovery by its round numbers, which skip at least to the clock's. A model that tested it took them far ahead of the clock with two restores, and the task was missed again, so a recovery now records its time. Deleting the object at the acknowledgement was rejected: a second return to the same snapshots would then go unnoticed.

A site that presents such a manifest still gets 404, so without a witness only the other tasks' evidence reveals the rollback.

## Cost

One listing per start.

## Test

`test_witness_reveals_a_lost_task_once` in `tests/admin/test_witness_faults.py`.

The finder's script read the cluster's ID from the latest manifest after the rollback, which now answers 503 during the fork. It was run with that read before the rollback.
