# The status hid other tasks' trouble, and showed the default task's figures

A model found it in the dashboard on 9c76ab69.

## How it showed

During an alert or a pause of a second task, the page said "Nothing needs action". `petrel status` exited with 0 during that task's fork. Each node's version was the default task's, and the command for reference labels on another task's page replaced the default task's.

## Cause

The status looked at other tasks only for recoveries and keys. A node's report took no task, and that command was fixed text.

## Fix

The status has one problem for each other open task with an alert, an unconfirmed fork, a pause, a late round, a failing scan or a withheld finding. It reads those from the mirror; computing every task's whole status was rejected, since a dashboard polls every 5 s. A fork in any open task fails the command. Node reports and the command name the task.

The finder's smaller items were fixed later.

| Symptom | Fix |
|---|---|
| A closed task had an open round, a deadline and missing sites | Its last round is reported as abandoned, as sites already saw it, and the page says that the task is closed |
| A revoked site was missing between windows | The list omits revoked sites |
| The offered `min_contributors` equalled the voters, so one abstention withheld an image | The offer is the value for a network of that size, or what the fault budget needs if that is more |
| An unknown task looked like a failed node | A 404 has its own page, with a link |
| A lost region was not named | The tile of the nodes names it |
| A phone showed two letters of the task's name | The selector has its own row |
| Each arrow key reloaded the page and lost the focus | The page stays loaded |

## Cost

None measured.

## Test

`tests/admin/test_task_status.py`, `tests/dashboard/test_task_commands.py`, `tests/dashboard/test_task_pages.py`, and the last test of `tests/admin/test_gap_remedies.py`.
