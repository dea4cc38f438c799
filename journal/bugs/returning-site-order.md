# A returning site got the labels of other images

A model that tested the operator's tools found it.

## How it showed

A site left, the proxy set was reordered, and the site returned. Its downloads and uploads had the new order, which it had never accepted.

## Cause

`site schedule` replaced the first round, from which the site's set was derived.

## Fix

The [order is recorded](order-without-acceptance.md), and a schedule does not touch it.

## Cost

None beyond that record.

## Test

`test_returning_site_keeps_its_order` in `tests/client/test_array_order.py`.
