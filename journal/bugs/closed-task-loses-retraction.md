# After a restore, a closed task served a retracted version as its latest

**Found by** a model that tested the recoveries.

**How it showed.** A task was backed up with version 2, and closed. The retraction of version 2 then published version 3.
After the restore and its confirmation, the latest version was 2.

**Cause.** [The record of a closed task's last version](latest-version-falls-after-restore.md) assumed that such a task never
publishes again. A retraction does.

**First fix.** After a retraction in a closed task, the operator's client raised the number in the cluster directory, and repeated the
closure with it. A restore and an acknowledgement apply that number also to a task that is already closed.

**What that missed.** A retraction without the cluster key recorded nothing, nor did a command that ended before its answer. A model that tested
the operator's tools found a third case: the retraction took the number that the closure had reserved for a closed, unpublished round. That
round's version, 4, was recorded nowhere, and a restore served 3.

**Fix.** The retraction's own transaction raises the task's last version, by the backlog too, so it needs the cluster key. The client writes the
number to the cluster directory once the cluster has accepted the request except for its proof, and before it sends that proof. So a request
with a wrong version records nothing, which was the first fix's objection to writing early.

**Why the key.** The first fix rejected that, because it can delay a retraction in an emergency. But once the nodes' disks are lost, a retraction
with a token alone leaves no trace in the backup or the cluster directory. The only other correct answer is 503 for every closed task after every
restore. Publishing the kept labels under a new number would present the retracted labels as the newest.

**Cost.** A token alone cannot retract in a closed task. If the request fails after the record and is never repeated, a restore leaves the task
without a latest version. A restore's privacy estimate counts that retraction like one that spends privacy, because the client records each
retraction that needs the key.

**Tests.** The four with `retract` in their names in `tests/admin/test_latest_version.py`. The last three failed on the first fix. The one with a token alone replaces an
expected failure, which required 503 after such a retraction.
