# A repeated rotation gave each task another key

A model that tested the operator's tools found it on 9c76ab69.

## How it showed

`rotate-keys` was killed between two tasks, one of which then opened a round. `--continue` printed one key, and left five tasks with five.

## Cause

Every task ran the step that may generate a pair, and recognized the unfinished key only while it was pending.

## Fix

The pair is chosen once, before any task changes. Each task then commits exactly that pair, unless it is already its newest.

## Cost

None.

## Test

`test_continued_rotation_gives_every_task_the_same_key` in `tests/admin/test_task_keys.py`.
