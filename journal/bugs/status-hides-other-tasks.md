# The status hid other tasks' trouble, and showed the default task's figures

A model found it in the dashboard on 9c76ab69.

## How it showed

During an alert or a pause of a second task, the page said "Nothing needs action". `petrel status` exited with 0 during that task's fork. Each node's version was the default task's, and the command for reference labels on another task's page replaced the default task's.

## Cause

The status looked at other tasks only for recoveries and keys. A node's report took no task, and that command was fixed text.

## Fix

The status has one problem for each other open task with an alert, an unconfirmed fork, a pause, a late round, a failing scan or a withheld finding. It reads those from the mirror; computing every task's whole status was rejected, since a dashboard polls every 5 s. A fork in any open task fails the command. Node reports and the command name the task.

The finder's smaller items remain: a closed task's open round, a revoked site among the missing ones, the offered quorum's margin, the page of an unknown task, the name of a lost region, and the selector's width and focus.

## Cost

None measured.

## Test

`tests/admin/test_task_status.py` and `tests/dashboard/test_task_commands.py`.
