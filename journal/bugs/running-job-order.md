# A running job's array followed another job's acceptance

A model that reviewed the clients' fixes found it.

## How it showed

A job that polled `get_newest_proxy_set`, or took its order from a teacher, uploaded in the old order after a person's acceptance.

## Cause

The [first guard](stale-order-in-outage.md) allowed any set that the client had returned, and ignored teachers.

## Fix

The client remembers one set: the last from `get_proxy_set()` or its own acceptance, or else [the first that it returned](order-guard-bypassed.md).

## Cost

Such a job must call `get_proxy_set()` after an acceptance elsewhere, even if its arrays are right.

## Test

`test_array_of_a_running_job_is_refused_after_an_acceptance_elsewhere` in `tests/client/test_array_order.py`.
