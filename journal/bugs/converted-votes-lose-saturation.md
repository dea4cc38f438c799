# Saturated votes on another proxy set gave wrong labels

**Superseded** by [the refusal of vote version 1](../vote-version-1.md), which ends the use of these SDKs.

## How it showed

A model that worked on the rule found it, and showed it on a real node. Eight sites sent votes of version 1 on a pending proxy set, as the released SDKs do. Their unanimous positives of 0.996 got trusted labels of 0.49.

## Cause

A node decodes such votes, arranges them in the round's order, and encodes them again. It used vote version 2, so the level of a saturated vote looked like the site's score, and [the label was not withheld](rare-positives-capped.md).

## Fix

The node encodes the scores in vote version 1 if the upload has that version. A similar range then saturates the same votes.

That was not enough if images changed their blocks: a new block's range images could include two saturated votes, whose level then lay inside the range. On a shuffled set, 22 of 64 positives stayed wrong. So a block now keeps the upload's own range if that saturates. If its images come from several blocks, it keeps the range that saturates first (`convert_ranges`). None of the 64 is wrong then.

A model that tested that on a real node found a regression: one block without positives saturated a whole reordered upload, and 1,577 of 1,582 positives of a common finding were withheld. The first remedy counted the saturated scores on the target's range images, which broke the privacy bound for typical scores there. The same model built an upload at the threshold, in which one such score decided whether 240 labels were withheld.

So `convert_ranges` gets only the upload's ranges and the mapping. At first it guessed from them whether a finding is common, and then dropped its saturating ranges. One range cannot both mark saturated votes and keep higher ones, so either all positives were withheld, or up to an eighth lost their mark and got labels that were too low.

That guess is deleted. A target block whose source blocks do not saturate alike is stored as a *split row* (`protocol/split_rows.py`): votes 0 to 5 are the levels of one range, and votes 6 to 14 those of another. So each vote says which range its image has. That choice follows from the upload's ranges and the mapping alone, so withholding may read it without noise. The row has the same size, and its header is one that a node refuses in a body. A group of blocks keeps the range that saturates first, or else gets the smallest range that contains theirs.

| 156 first versions of `Aggregator`: 26 populations, 100 sites, 8,000 images | Wrong labels | Withheld labels |
|---|---|---|
| The same votes without a conversion | 5 | 4,030 |
| Shuffled, with one range | 229 | 77,688 |
| Shuffled, with split rows | 13 | 44,408 |

In the 22 populations without distant image types, split rows withhold 4,118 labels, one range 16,822, and no conversion 3,742. The remaining wrong labels that were examined have scores in the gap of 3 to 5 logits below a saturated level, which version 1 also rounds badly without a conversion.

## What stays open

A row has two ranges. If a shuffled set was sorted into three or more image types that saturate at different levels, two of them share a range, and labels are withheld. With types at the logits -9, 0 and 4, that was 54% of the labels, with 1 wrong one in 6 runs; one range had withheld none, and made 28 wrong. The 32 bits of a header cannot hold a third range, and with 4 or 5 levels for each, the rounding itself would exceed 1.5 logits. A larger row needs slices whose size varies by upload, which was not built.

## Failed and rejected attempts

Computing the new range with the saturated votes clamped to their own range left 4 of 64 positives wrong at a prevalence of 0.8%, and up to 19% at 3%. Turning a saturated vote into an abstention would reveal it, because tiers have no noise. One range for the whole upload would also coarsen the blocks of a sorted set that only gains images. Both were rejected by reasoning alone.

Comparing the saturating blocks with all blocks, whatever the mapping, gave 32 wrong labels on a set that was only shifted. A weaker test for consecutive blocks was rejected, because about 1% of random orders of 10 blocks pass it. Comparing the extreme ends of the ranges instead of their medians withheld 1,581 of the 1,582 positives, because one block had both image types.

Rounding to the nearest level of a split row gave 531 wrong labels with those three types, because the gap below a saturated level is wide. A value that is over 1 logit into that gap now gets the saturated vote.

## Cost

A replay of such an upload must set `vote_versions` and `fixed_ranges`, also if no range saturates. A block with several source blocks has coarser levels.

Split rows are a new stored format. If all rows of 1,000,000 images and 20 findings are split, their ranges and encoding take 1.6 CPU seconds. They are also coarser: in a converted first version, the mean error of the common class is 0.22 logits, against 0.19 with one range and 0.12 without a conversion. Positives whose votes were saturated are now withheld as without a conversion, also where their saturated level happened to be right.

## Test

`test_saturated_votes_on_a_pending_proxy_set_give_no_wrong_label` in `tests/admin/test_replay.py`, on a real node, and `test_saturated_votes_on_a_shuffled_proxy_set_give_no_wrong_label` in `tests/aggregation/test_raw_predictions.py` fail without the fix, and `test_blocks_without_positives_do_not_saturate_the_converted_votes_of_others` without its limit. `test_few_saturated_votes_among_converted_positives_give_no_wrong_label` and `test_converted_positives_of_a_small_image_type_are_published` fail without split rows, as does the third case of the test on a real node. `tests/aggregation/test_vote_conversion.py` has their invariants, and compares them with the second implementation. The last case of `test_converted_votes_of_image_types_with_different_caps_are_published` is an expected failure.

`test_saturated_levels_near_the_scores_do_not_saturate_other_converted_votes` demanded 80% of the positives, although 26% had saturated votes. It now demands as many labels as without a conversion. The next test shows that the old demand gives wrong labels if those positives are higher.

`test_typical_score_on_a_range_image_changes_no_converted_range` and `test_converted_ranges_depend_only_on_the_range_images_of_the_upload` in `tests/privacy/test_privacy_limits.py` fail if the conversion counts scores.
