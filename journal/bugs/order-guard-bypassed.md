# A set that was returned by ID or by version did not guard the order of arrays

A model that tested the clients found it.

## How it showed

A job took its order from `get_proxy_set(ID)` or `get_teacher(N)`. After another job's acceptance, its scores counted under the neighbouring images.

## Cause

Neither call set the order that [the guard](running-job-order.md) compares. `get_newest_proxy_set` did not either.

## Fix

Until a job requests the accepted set, every set that its client returned by ID or with a teacher must be the accepted one. A client that has returned only the newest set allows that one and the set that was accepted at the time, since a job may poll for updates.

## Failed attempt

At first, only the first such set counted. A model that tested the fix read the new set, then scored the latest teacher in the old order, and the array was saved after another job's acceptance.

Then the newest set counted only if no other set had been returned. A model that tested access took its order from `get_newest_proxy_set`, and fetched its first teacher after another job's acceptance, which ended the guard. Both are now checked.

## Cost

A job that reads a set other than the accepted one, or an old version on such a set, must call `get_proxy_set()` before it uploads an array.

## Test

`test_order_of_a_selected_set_or_version_is_guarded_too`, `test_array_is_refused_after_two_orders_were_returned` and `test_first_teacher_does_not_end_the_guard_of_the_newest_set` in `tests/client/test_array_order.py`.
