# `change_proxy_set` refused an empty list of added keys

A model that tested the teacher found it.

## How it showed

A replay that passed `added_keys=[]` for an update without added images got a `ValueError`.

## Cause

NumPy gives an empty list a floating-point type.

## Fix

The type is checked only if there are keys.

## Cost

None.

## Test

`test_added_keys_may_be_an_empty_list_if_no_image_is_added` in `tests/aggregation/test_proxy_set_changes.py`.
