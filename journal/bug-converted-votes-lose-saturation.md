# Saturated votes on another proxy set gave wrong labels

## How it showed

A model that worked on the rule found it, and showed it on a real node. Eight sites sent votes of version 1 on a pending proxy set, as the released SDKs do. Their unanimous positives of 0.996 got trusted labels of 0.49.

## Cause

A node decodes such votes, arranges them in the round's order, and encodes them again. It used vote version 2, so the level of a saturated vote looked like the site's score, and [the label was not withheld](bug-rare-positives-capped.md).

## Fix

The node encodes the scores in vote version 1 if the upload has that version. A similar range then saturates the same votes.

That was not enough if images changed their blocks: a new block's range images could include two saturated votes, whose level then lay inside the range. On a shuffled set, 22 of 64 positives stayed wrong. So a block now keeps the upload's own range if that saturates. If its images come from several blocks, it keeps the range that saturates first (`convert_ranges`). None of the 64 is wrong then.

A model that tested that on a real node found a regression: one block without positives saturated a whole reordered upload, and 1,577 of 1,582 positives of a common finding were withheld. So a finding keeps those ranges only if they saturate at most 8 of the target's range images for each saturated vote that is likely over 1.5 logits off. The unsaturated positives give that likelihood. That case now withholds none. The choice reads only the range images of the two sets.

## What stays open

A block has one range, so it cannot both mark saturated votes and keep higher ones. With mixed ranges, either the positives are withheld, or the saturated ones, about an eighth at most, lose their mark. At a prevalence of 3%, two of three shuffles withheld all positives, and the third had 11 wrong ones of 225. A full fix needs a stored format with a mark for each vote, which was not tried.

The limit also breaks the privacy bound for typical scores on range images. A model that tested it built an upload at the threshold, in which one such score decided whether 240 labels were withheld. The limit was kept, because ordinary updates withheld all positives without it. A decision from the upload's ranges alone would restore the bound, and is untried. `test_typical_score_on_a_range_image_changes_no_converted_range` in `tests/privacy/test_privacy_limits.py` is an expected failure.

## Failed and rejected attempts

Computing the new range with the saturated votes clamped to their own range left 4 of 64 positives wrong at a prevalence of 0.8%, and up to 19% at 3%. Turning a saturated vote into an abstention would reveal it, because tiers have no noise. One range for the whole upload would also coarsen the blocks of a sorted set that only gains images. Both were rejected by reasoning alone.

## Cost

A replay of such an upload must set `vote_versions` and `fixed_ranges`.

## Test

`test_saturated_votes_on_a_pending_proxy_set_give_no_wrong_label` in `tests/admin/test_replay.py`, on a real node, and `test_saturated_votes_on_a_shuffled_proxy_set_give_no_wrong_label` in `tests/aggregation/test_raw_predictions.py` fail without the fix, and `test_blocks_without_positives_do_not_saturate_the_converted_votes_of_others` without its limit. `test_few_saturated_votes_among_converted_positives_give_no_wrong_label` is an expected failure.
