# A restore reopened a round of a further task

A model that tested the operator's tools found it on 9c76ab69, in 1 of 14 restores without any fault.

## How it showed

After a restore, a task had two open rounds. The backup's round gave receipts but never closed, so they counted in no version, and `petrel status` exited with 0.

## Cause

Every node loads the plan's batches, and then finishes the tasks one by one; the default task comes last and writes the cluster record. A batch was conditional only on that record. A slow node's batch that committed after the first further task had finished put the backup's rounds and pause back.

## Fix

A batch now also requires that the first task is unfinished. That task's first new round already marks this for `finish_restore`, so both use one function, and there is no new record.

| Option | Outcome |
|---|---|
| Require each written key to be absent | Rejected: finishing a task deletes its fork record, which a slow node would write again |
| A temporary marker | Not needed, and it would have to be deleted and kept out of backups |
| Finish all tasks in one transaction | Rejected: 32 tasks can exceed the operations of one etcd request |

## Cost

One more condition for each batch.

## Test

`tests/admin/test_concurrent_restore.py` interleaves the decisions and commits of three nodes in 200 seeded orders, for two batch sizes. Both fail with the earlier condition. The finder's script, which pauses a real etcd member, passes.
