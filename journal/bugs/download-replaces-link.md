# A download replaced a symbolic link

A model that tested the clients found it.

## How it showed

Readers of the link's target stayed on the old teacher.

## Cause

The atomic rename replaced the path itself.

## Fix

Teachers, masks and templates replace the link's target, and refuse a pipe or a device.

## Cost

The target's directory must be writable.

## Test

`test_saved_teacher_replaces_the_target_of_a_link_and_no_special_file` in `tests/client/test_repeated_calls.py`.
