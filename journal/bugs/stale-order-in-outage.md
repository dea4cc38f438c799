# An upload that began in an outage used an outdated order

A model that tested the clients found it.

## How it showed

A site accepted a reordered set on one machine. Another began its upload during an outage of 5 s, and the scores counted under other images.

## Cause

The client asked once for the accepted set, fell back to its stored answer, and then retried only the transfer. Downloads and exports had the same fallback, and a running client skipped the request if it knew of no successor.

## Fix

Uploads, downloads and exports ask the cluster with their whole retry period. Only `validate` and the cached teacher use the stored order. A `Client` that has returned one set also refuses arrays once another job has accepted a different one.

## Cost

Each download makes one more small request. `get_proxy_set()` without an ID needs the cluster. During an outage, an invalid file is reported only after the cluster returns.

## Test

`test_call_that_starts_in_an_outage_uses_another_machines_acceptance` in `tests/client/test_array_order.py`.
