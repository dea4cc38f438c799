# A damaged checkpoint stopped the agent, or became its best model

A model that tested the clients found it.

## How it showed

With a damaged earlier checkpoint, new validation data stopped the agent. A rollback to that checkpoint copied it to `best/`, from where the agent copied it back after each deletion, so the printed remedy never worked.

## Cause

The lineage could not express that a checkpoint is unusable. The agent had to either stop or compare an outdated score, and `best/` followed the scores alone.

## Fix

A checkpoint now has `is_usable`, and only a usable one can be the best. The agent loads a checkpoint when it becomes the best, and marks it if that fails twice while the initial one loads in between. A lasting failure at a start marks it too. The agent does not delete it, because the failure may end. An unusable initial checkpoint still stops a new evaluation, since the gain needs its score.

## Gaps in the first fix

A model that tested the fix found two. Two `evaluate` errors at a start made the best checkpoint unusable, and the next pruning deleted it for good. Pruning now also keeps the checkpoint with the highest score. A rollback at the end of `--rounds` skipped the check of the new best checkpoint, and now has it.

## Cost

`state.json` has one more field, and a start or a rollback can load one more checkpoint. A limit of 3 checkpoints can be exceeded by one.

## Test

`test_damaged_earlier_checkpoint_does_not_stop_a_new_evaluation` and `test_damaged_target_of_a_rollback_leaves_best_and_can_be_deleted` in `tests/agent/test_agent_directory.py`. The gaps have `test_rollback_at_the_end_of_a_finite_run_leaves_no_damage_in_best` there, and `test_checkpoint_with_the_highest_score_is_kept_while_it_is_unusable` in `test_lineage.py`.
