# A set that was returned by ID or by version did not guard the order of arrays

A model that tested the clients found it.

## How it showed

A job took its order from `get_proxy_set(ID)` or `get_teacher(N)`. After another job's acceptance, its scores counted under the neighbouring images.

## Cause

Neither call set the order that [the guard](bug-running-job-order.md) compares. `get_newest_proxy_set` did not either.

## Fix

The first set that a client returns by ID or with any teacher is its order. A client that has returned only the newest set allows that one and the set that was accepted at the time, since a job may poll for updates.

## Cost

A job that first reads a set other than the accepted one, or an old version on such a set, must call `get_proxy_set()` before it uploads an array.

## Test

`test_order_of_a_selected_set_or_version_is_guarded_too` in `tests/client/test_array_order.py`.
