# A closed or idle task signed a retraction with a retired key

A model that tested the operator's tools found it.

## How it showed

A task was closed, the keys were rotated, and a retraction in that task was lost in a return to machine snapshots. A site presented it, but the evidence was unconfirmed, so the cluster served the retracted version as the latest. The default task's status listed no problem.

## Cause

`rotate-keys` and `acknowledge-fork` skipped closed tasks, as if those signed nothing. A retraction was signed with the key of the task's open round, so an idle or paused task had the same fault once [another task had switched](closed-task-keeps-retired-key.md). The status skipped closed tasks too.

## Fix

- A rotation includes closed tasks, and the task's newest key signs a retraction even before that key's first round. The SDK already accepted any later key there.
- A closed task opens no round, so its rotation stays pending. The next rotation abandons its empty round first, which applies the pending key. Every open task has that key by then.
- A closed task with an unacknowledged fork would refuse the rotation, so it gets the key at its acknowledgement.
- The status names a closed task that has an unconfirmed fork, an unpublished round or retired keys.

Switching a closed task at once was rejected: that retires the key of the other tasks' open rounds, whose receipts would then prove nothing. Replacing its pending key was rejected too, because clients identify a key by its first round.

## Other signatures

The endpoint list already has the newest key. A receipt, the current round and a round's version must have the key of their round, since clients select the key by that number. So a task's last round before a switch still uses the earlier key, and so does the description of a closed task's empty round, which is no evidence. A removed node signs its list with the last key that it has.

## Cost

A site on curl needs the printed key for a retraction that precedes the next round. A task that 0.5.0 closed before a rotation has a warning in the status, and keeps its key, until the next rotation.

## Tests

`tests/admin/test_retraction_keys.py`. `test_closed_task_retires_no_key_that_the_open_round_uses` guards against the rejected design, and also passes without the fix.
