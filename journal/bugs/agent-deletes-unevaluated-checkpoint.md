# The agent could delete a checkpoint by an outdated score

A model that tested access found it.

## How it showed

It was found by reading. If a checkpoint failed to evaluate at the start that followed new validation data, pruning could delete it, although it might be the best on that data.

## Cause

Pruning protected an unusable checkpoint only if its outdated score was the highest.

## Fix

Pruning takes an unusable checkpoint only if no usable one is dispensable. The limit on their number still holds.

## Cost

A checkpoint that is damaged for good takes the place of a rollback target until the site deletes it, as the warning in `health.json` advises.

## Test

`test_unusable_checkpoint_with_an_outdated_low_score_is_deleted_last` in `tests/agent/test_lineage.py`.
