# A closed or idle task kept a leaked key current

Two models found it independently on 9c76ab69.

## How it showed

After a rotation, a manifest forged with the retired key and presented to a closed task was a confirmed fork, which stopped every task. Neither an acknowledgement nor another rotation helped. An idle default task likewise accepted a forged endpoint list.

## Cause

Each task classified the keys by its own generations. A task switches at its next round, which a closed, paused or unused one never opens.

## Fix

A key is retired in every task once any task has switched from it. Rotating closed tasks too was rejected, because that leaves the idle and paused ones.

## Cost

If one task has switched and another really loses a version under the earlier key, a site's evidence is unconfirmed: it raises an alert and the numbers, but stops nothing. The first fix did the same to the witness's copy, and a model that tested it had a revoked site counted after a rollback. No token can write that copy, so it is judged by the task's own keys again (`test_witness_proves_each_rollback_of_a_task_that_has_not_switched_its_key`). A task that has not switched still signs with the earlier key.

No rule on the evidence can close that gap. The genuine manifest and the forged one have the same key, and reach a cluster in the same state, so a rule that confirms one lets the thief stop the task. A node's reference manifest cannot decide it: if that had survived, the node would have recognized the copy. Only switching all tasks at once would remove the state, which changes how rotations work and was not attempted. Once the task has a fork for another reason, it [accepts the evidence](fork-hides-later-evidence.md). `test_site_proves_the_rollback_of_a_task_that_has_not_switched_its_key` is expected to fail.

## Test

`test_retired_key_stops_no_task_through_one_that_never_switches` in `tests/admin/test_task_keys.py`.
