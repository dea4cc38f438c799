# A waiting agent noticed a fork or a retraction only after 60 s

A model that tested the clients found it.

## How it showed

While the agent waited for a teacher, a fork was acknowledged. It kept the lost version's model in `best/`, and did not join the open round, until its wait timed out. A retraction had the same delay.

## Cause

The wait discarded every manifest of an earlier round.

## Fix

The agent sees each such answer through the callback `on_poll` of `wait_for_teacher`, and starts its next step if the manifest has changed. A retraction ends a long poll at once. After a fork, the poll takes up to 20 s. An agent that has met the fork before its acknowledgement is not waiting, and [retries every 10 s](agent-backs-off-at-fork.md).

## Cost

One more step, of about five requests, if an earlier round is published during the wait.

## Test

`test_changed_history_ends_the_wait_for_a_teacher` in `tests/agent/test_agent_directory.py`.
