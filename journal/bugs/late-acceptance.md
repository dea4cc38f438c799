# A delayed acceptance undid a later one

A model that tested access found it.

## How it showed

A proxy held a `proxy-set accept`, which failed. The site then accepted its old set, and the proxy delivered the first request. The site's arrays and labels got the new set's order.

## Cause

The request did not name the order that it replaces.

## Fix

It has that order's timestamp as `previous_timestamp`. If the order has changed since, the cluster refuses to select another set.

## Cost

One query parameter, and one more request per acceptance. Of two concurrent acceptances of different sets, one fails. Released SDKs send no timestamp, and keep the bug.

## Test

`test_delayed_acceptance_does_not_undo_a_later_one` in `tests/client/test_array_order.py`.
