# One wrong clock decided whether the witness reported a lost task

A model that tested the operator's tools found it on f2f8e52e.

**How it showed.** A node whose clock was 10 minutes slow loaded a backup first. The witness then took a task that the restore had given up for a newly lost one, and stopped publication, in 2 of 2 such restores. A fast clock would hide every lost task until the time that it had recorded. A task without a version was never noticed.

**Cause.** The witness compared a manifest's `published_at` with the time of the last recovery, and a restore took that time from one node, before its first poll of the others.

**Fix.** The recorded time is gone. Each further task stores `TASK.task.json` in the witness at its start, with the default task's last lost round. Every recovery raises that number. A cluster that lacks the task has given it up if its own number is higher, and has lost it otherwise. Release 0.5.0 stored no such object, so for the tasks that it lost, the manifest's time is still compared with the recovery's round number.

**Options.** The median clock would still depend on clocks, and needs a majority at the first start. The list of lost tasks lacks those that a restore of 0.5.0 gave up, and those that the cluster directory does not know.

The restore's time also dates its pause, its audit entry and its first round. The schedule already corrects a round that opened in the future, and a restored cluster is paused.

**Cost.** One read per further task and start of a node.

**Tests.** `test_lost_task_is_revealed_after_a_restore_on_a_fast_clock` and `test_lost_task_of_release_0_5_is_revealed_once` in `tests/admin/test_witness_faults.py`. With the fix reverted, and its wait for the new object replaced by a sleep, the first fails because no fork is recorded. The second passes there, because it guards behaviour that the fix had to keep. It fails once the comparison of the manifest's time is removed.
