# The check for a lost acceptance covered only the newest set

A model that reviewed the clients' fixes found it.

## How it showed

A restore lost a site's acceptance, and the operator updated the proxy set again, or undid the update. From a state directory that had not seen the acceptance, the site's array counted under other images.

## Cause

The [check of an array's order](order-without-acceptance.md) compared it with the accepted set and the newest one alone.

## Fix

It compares every later set of the same shape.

## Cost

On a cluster that has lost history, each array costs one more request, and one comparison for each such set.

## Test

`test_lost_acceptance_is_recognized_after_a_later_update` in `tests/client/test_array_order.py`.
