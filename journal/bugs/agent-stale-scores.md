# The agent missed new validation data

Two models, which tested the clients and the deployment, found it.

## How it showed

If the latest checkpoint's score was unchanged, all others kept their old scores, and `best/` kept a worse model.

## Cause

Only the latest checkpoint was evaluated to detect a change.

## Fix

Every start evaluates all checkpoints. An earlier checkpoint that fails twice keeps its score with a warning, unless another score has changed.

## Cost

Up to `--max-checkpoints` loads and evaluations per start, instead of one.

## Test

`test_new_validation_data_is_noticed_if_the_latest_score_is_unchanged` in `tests/agent/test_agent_directory.py`.
