# The agent uploaded a retracted model's scores to the next round

A model that tested the teachers found it.

## How it showed

The operator retracted a version and abandoned the round between two requests of an agent. The retracted model voted in the new round.

## Cause

The agent checked the history before it read the open round.

## Fix

It checks again before the upload, which is bound to the round that it has read.

## Cost

One request per upload.

## Test

`test_retracted_model_does_not_vote_in_the_round_after_the_retraction` in `tests/agent/test_changed_rounds.py`.
