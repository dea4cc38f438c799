# The agent noticed an acknowledged fork only after up to 60 s

A model that tested the clients found it.

## How it showed

An agent met a fork before its acknowledgement. Afterwards it kept the lost version's model in `best/`, and stayed out of the open round, for up to a minute.

## Cause

The fork counted as any failure, whose delay doubles up to 60 s.

## Fix

The delay after a `HistoryForkError` is at most 10 s.

## Cost

Such agents send six times as many requests until the acknowledgement.

## Test

`test_agent_keeps_polling_for_the_acknowledgement_of_a_fork` in `tests/agent/test_agent_directory.py`.
