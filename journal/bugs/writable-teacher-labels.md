# An edit of a teacher's labels changed its later answers

A model that tested the clients found it.

## How it showed

After an in-place edit of `teacher.labels`, such as replacing NaN, every later access returned the edit, while `get_batch` and `save` returned the signed labels.

## Cause

The array is cached, and was writable. So were `is_provisional`, and the codes of a teacher that was converted to another set.

## Fix

All three are read-only. A copy per access would decode every cell for each batch, and would silently discard `teacher.labels[mask] = 0`.

A model that tested the fix found the arrays writable again after `pickle` or `deepcopy`, as in a data loader's worker. `Teacher.__setstate__` now restores the flag.

## Cost

A program that edits the array must copy it first, and `torch.from_numpy` warns about it.

## Test

`test_arrays_of_a_teacher_are_read_only` in `tests/client/test_repeated_calls.py`, and `test_arrays_of_a_copied_teacher_are_read_only` in `tests/client/test_changed_image_ids.py`.
