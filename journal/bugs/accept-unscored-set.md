# `accept` took a set that the site had not scored

A model that tested the clients found it.

## How it showed

The operator corrected an update between a site's `export --newest` and its `accept`. Every score then counted ten rows from its image.

## Cause

Without an ID, `accept` meant the newest set at the time of the call.

## Fix

The state directory records the last export of the newest set. Without an ID, `accept` fails if that export is another set, or if there were several updates and the newest was not exported there. `export --newest` prints the command with the ID.

## What failed

The first version ignored an export of the site's own set. The seeded test of random histories found the gap: a new site exports the newest set, which is its own, and an update precedes its `accept`. An export now counts until this state directory accepts it.

## Cost

A script that accepts after several updates, without an export, must pass the ID.

## Test

`test_acceptance_without_id_refuses_a_set_that_replaced_the_exported_one` in `tests/client/test_array_order.py`.
