# A new task recorded a false fork

A model that tested tasks found it on 9c76ab69.

## How it showed

After a restore from before a rotation, another rotation and `task add`, the new task answered 503.

## Cause

A node checks that etcd knows the newest key of its start. A restore reinstates that key without staging it, and a new task gets only the first and the newest generation, so the check failed in that task.

## Fix

A key is known if any task uses it. Staging every key in a restore would not have repaired clusters that are already restored.

## Cost

None.

## Test

`test_task_that_is_added_after_a_restore_and_two_rotations_has_no_fork` in `tests/admin/test_task_keys.py`.
