# A departed site seemed ready

A model that tested the clients found it.

## How it showed

`petrel check` succeeded, and `petrel agent --rounds 1` retried its refused upload for ever.

## Cause

`GET /v1/site` did not report the departure.

## Fix

It has `has_departed`, which the check and the agent read. A site that is scheduled to join still waits.

## Cost

One more field, and one small request per upload of the agent.

## Test

`test_departed_site_fails_its_check_and_its_finite_run` in `tests/agent/test_agent_directory.py`.
