# After a restore, a closed task served a retracted version as its latest

**Found by** a model that tested the recoveries.

**How it showed.** A task was backed up with version 2, and closed. The retraction of version 2 then published version 3.
After the restore and its confirmation, the latest version was 2.

**Cause.** [The record of a closed task's last version](latest-version-falls-after-restore.md) assumed that such a task never
publishes again. A retraction does.

**Fix.** After a retraction in a closed task, the operator's client raises the number in the cluster directory, and repeats the
closure with it. A restore and an acknowledgement now apply that number also to a task that is already closed.

**Rejected, without a measurement.** Raising the number before the request. After a refused retraction, any restore would
then leave the task without a latest version. Requiring the cluster key would delay a retraction in an emergency.

**Cost.** A retraction in a further task lists the tasks once.

**Limits.** A retraction without the cluster key records nothing, nor does a command that ends before its answer. Repeating it
with the key does.

**Tests.** `test_closed_task_that_lost_a_retraction_has_no_latest_version_until_it_is_repeated`, and the expected-to-fail
`test_closed_task_that_lost_a_retraction_without_the_key_has_no_latest_version`.
