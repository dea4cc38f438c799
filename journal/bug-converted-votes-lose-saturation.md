# Saturated votes on another proxy set gave wrong labels

## How it showed

A model that worked on the rule found it, and showed it on a real node. Eight sites sent votes of version 1 on a pending proxy set, as the released SDKs do. Their unanimous positives of 0.996 got trusted labels of 0.49.

## Cause

A node decodes such votes, arranges them in the round's order, and encodes them again. It used vote version 2, so the level of a saturated vote looked like the site's score, and [the label was not withheld](bug-rare-positives-capped.md).

## Fix

The node encodes the scores in vote version 1 if the upload has that version. A similar range then saturates the same votes.

## What stays open

If images change their blocks, a new block's range images can include two positives. Its range then contains the saturated level, and the mark is lost. On a shuffled set, the fix lowered the wrong labels from 18 to 6 of 20 positives at a prevalence of 0.25%, and from 41 to 22 of 64 at 0.8%.

Turning a saturated vote into an abstention was rejected, because tiers reveal abstentions without noise. Deriving the new ranges from the upload's ranges is untried. It needs an encoder and a replay that take ranges as an input.

## Cost

A replay of such an upload must also set `vote_versions`.

## Test

`test_saturated_votes_on_a_pending_proxy_set_give_no_wrong_label` in `tests/admin/test_replay.py` fails without the fix. `test_saturated_votes_on_a_shuffled_proxy_set_give_no_wrong_label` in `tests/aggregation/test_raw_predictions.py` is an expected failure.
