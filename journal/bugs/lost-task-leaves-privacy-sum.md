# A recovery forgot a lost task's privacy loss, and reopened closed tasks

Two models found it independently on 9c76ab69.

## How it showed

A backup from before `task add` was restored. The summed rho of `privacy report` fell from 7,822 to 1,778, and no output named the task. By reading, a recovery also undid `task close`.

## Cause

Only etcd knew that a task existed or was closed. A recovery charged the tasks of the backup or the copy.

## Fix

`task add` records the task's noise, period and class count as the first privacy event in its part of the cluster directory, and `task close` leaves a file there. A restore and an acknowledgement close such tasks again, and the status names a closed task until its own recovery is confirmed, because it may serve a version whose retraction was lost. For each recorded task that the cluster lacks, they store a bound on its loss from those events, as if it had run since its addition. The first fix started at the last common version, which can be later than the rollback; a model that tested it got an estimate of 2,222 for a loss of 4,266. `privacy report` adds every lost task to every sum, and the restore names them.

Recreating a lost task as a closed one was the first plan. It needs the task's image IDs to decide which sums it belongs to, later updates of its proxy set are not recorded, and it would use one of the 32 tasks. Counting it everywhere is an upper bound without any of that.

A task that 0.5.0 added has no first event, so its estimate assumes the default settings and its later changes, since the backup or the last common version. A closure by 0.5.0 is not recorded.

## Cost

The sum is too high if the lost task had other images.

## Test

`test_recovery_keeps_the_loss_of_a_lost_task_and_the_closure_of_another` in `tests/admin/test_lost_tasks.py`.
