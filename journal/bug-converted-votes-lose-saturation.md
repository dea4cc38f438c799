# Saturated votes on another proxy set gave wrong labels

## How it showed

A model that worked on the rule found it, and showed it on a real node. Eight sites sent votes of version 1 on a pending proxy set, as the released SDKs do. Their unanimous positives of 0.996 got trusted labels of 0.49.

## Cause

A node decodes such votes, arranges them in the round's order, and encodes them again. It used vote version 2, so the level of a saturated vote looked like the site's score, and [the label was not withheld](bug-rare-positives-capped.md).

## Fix

The node encodes the scores in vote version 1 if the upload has that version. A similar range then saturates the same votes.

That was not enough if images changed their blocks: a new block's range images could include two saturated votes, whose level then lay inside the range. On a shuffled set, 22 of 64 positives stayed wrong. So a block now keeps the upload's own range if that saturates. If its images come from several blocks, it keeps the range that saturates first (`convert_ranges`). None of the 64 is wrong then.

A model that tested that on a real node found a regression: one block without positives saturated a whole reordered upload, and 1,577 of 1,582 positives of a common finding were withheld. The first remedy counted the saturated scores on the target's range images, which broke the privacy bound for typical scores there. The same model built an upload at the threshold, in which one such score decided whether 240 labels were withheld.

So `convert_ranges` now gets only the upload's ranges and the mapping. A finding drops its saturating ranges if at least a third of its blocks do not saturate, and one of these holds:

- The set is sorted by image type: the saturating blocks are far more consecutive than in a random order, or their ranges lie outside the others.
- Keeping the ranges would cap over 8 images for each one of a saturating block whose positives are likely over 1.5 logits off. The ends of the other ranges give that likelihood.

A block that keeps no saturating range gets the smallest range that contains those of its source blocks, so the target's range images are never read. On a real node, none of the 1,582 positives is withheld, and neither score of the constructed upload withholds a label.

## What stays open

A block has one range, so it cannot both mark saturated votes and keep higher ones. With mixed ranges, either the positives are withheld, or the saturated ones, about an eighth at most in the measured cases, lose their mark. A finding that is common in under a third of the blocks counts as rare, so a shuffle withholds its positives. A full fix needs a stored format with a mark for each vote, which was not tried.

## Failed and rejected attempts

Computing the new range with the saturated votes clamped to their own range left 4 of 64 positives wrong at a prevalence of 0.8%, and up to 19% at 3%. Turning a saturated vote into an abstention would reveal it, because tiers have no noise. One range for the whole upload would also coarsen the blocks of a sorted set that only gains images. Both were rejected by reasoning alone.

Comparing the saturating blocks with all blocks, whatever the mapping, gave 32 wrong labels on a set that was only shifted. A weaker test for consecutive blocks was rejected, because about 1% of random orders of 10 blocks pass it. Comparing the extreme ends of the ranges instead of their medians withheld 1,581 of the 1,582 positives, because one block had both image types.

## Cost

A replay of such an upload must set `vote_versions` and `fixed_ranges`, also if no range saturates. A block with several source blocks has coarser levels.

The ranges say less than the scores. The comparison had 100 first versions of `Aggregator` with 100 sites, 10,000 shuffled or shifted images, and prevalences of 0.5% to 3%. With 15,898 positives in all, the counted scores gave 111 wrong labels and withheld 9,361 positives; the ranges give 118 and withhold 9,269. The largest losses were one run with 16 wrong labels instead of none, and five shuffles at 2% with 549 of 991 positives withheld instead of 201.

## Test

`test_saturated_votes_on_a_pending_proxy_set_give_no_wrong_label` in `tests/admin/test_replay.py`, on a real node, and `test_saturated_votes_on_a_shuffled_proxy_set_give_no_wrong_label` in `tests/aggregation/test_raw_predictions.py` fail without the fix, and `test_blocks_without_positives_do_not_saturate_the_converted_votes_of_others` without its limit. `test_few_saturated_votes_among_converted_positives_give_no_wrong_label` and `test_converted_positives_of_a_small_image_type_are_published` are expected failures.

`test_typical_score_on_a_range_image_changes_no_converted_range` and `test_converted_ranges_depend_only_on_the_range_images_of_the_upload` in `tests/privacy/test_privacy_limits.py` fail if the conversion counts scores.
