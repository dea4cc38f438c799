# A lost receipts file stopped an agent and every report

A model that tested the teachers found it.

## How it showed

After a restore with one damaged receipts file, an agent that had been stopped in that round never voted again, and `petrel report` failed.

## Cause

The lookup of such a receipt answers `not_found`. The agent retried it for ever, and the report passed it on.

## Fix

The agent leaves that round, and the report omits it. An upload whose outcome in that round was unknown stays unknown, because nothing can decide it. A model that tested the fix found that this stopped an agent with a deterministic learner. So an upload that names a later round, as the agent's do, is then a new upload (`test_unknown_outcome_without_receipts_ends_with_an_upload_to_a_named_round`).

## Cost

A report does not say that a round's receipts are lost. The receipt route and the restore do.

## Test

`test_lost_receipts_stop_neither_the_agent_nor_the_report` in `tests/agent/test_changed_rounds.py`.
