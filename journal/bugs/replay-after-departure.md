# `Aggregator` could not reproduce a cluster after a departure

## How it showed

A model that tested the core on a real cluster found it. After one of 41 sites was revoked, about 3,500 of 16,384 replayed labels differed.

## Cause

The cluster computes fault budgets over the enrolled sites, and `Aggregator` over all rows of its rosters. It also had no public way to follow a key rotation, a suspension or a retraction; the project's own checker used private attributes.

## Fix

`combine_round` and `combine_codes` take `fault_budgets`, as `petrel round show --json` prints them. With these, a false row of `rosters` replays a suspension. `secret` is assignable, and `retract_versions` replays a retraction.

## Cost

None.

## Test

`tests/admin/test_replay.py` follows a real cluster through all four changes. It fails on release 0.3.0. The finder's script passes once it gives `fault_budgets`.
