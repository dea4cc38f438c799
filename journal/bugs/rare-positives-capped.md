# 4-bit votes capped the positives of a rare finding

## How it showed

A model that tested the teacher on a real cluster found it. At a prevalence of 0.3%, unanimous votes above 0.96 got labels of 0.18 to 0.31.

## Cause

A block's range comes from 128 fixed images, which rarely include two positives. The top level was only halfway from the range to logit 6. All sites use the same range images, so no average removed the error.

## Fix

Vote version 2 keeps levels near the logits -6, -4, -2, 0, 2 and 4.4 wherever the range does not reach. They replace the outermost levels, and the encoder widens the range so that the remaining levels still span the scores, and up to three steps above them. The range is a function of the same two order statistics as before, so the privacy bound is unchanged.

Each row says which version it has, by the order of its two range integers; the reverse order was invalid before. So one round can hold both versions, stored uploads need no migration, and released SDKs keep working. `GET /v1/site` announces the version. The SDK sends version 1 while an unresolved record matches those bytes, so a retry across the upgrade gets its original receipt.

Votes of the released SDKs lack the information, so the server cannot restore their scores. It recognizes the cap from a row's levels, and `saturation.py` withholds a label that saturates enough such votes to decide it. That step reads the noisy center, the ranges and the abstentions, and no score, so it costs no privacy. The cell keeps its center, and repeats no first release.

## Failed and rejected attempts

- Counting every site whose range saturates, also where it abstains, withheld 8% of the labels in the upgrade test, whose sites abstain by image type.
- Moving only the top two levels to 45% and 85% of the way leaves gaps of 6 logits, so a score of 0.6 would become 0.97.
- A new `code_table_version` for the whole round would have needed a conversion of the released SDKs' bodies, and would have ended their resumption on another node.
- A rounding phase for the fixed levels was not built. Sites of one phase would move together on few images, which is what the collusion scan looks for.
- Levels at the odd logits from -5 to 5 keep every score on its side of 0.5. But they also replaced levels of ordinary ranges, which doubled the bias of the scale, and two closed-loop tests failed. Without the steps above the range, the chosen levels had a scale bias of up to 2%.

## Cost

- A narrow range has 7 to 9 levels instead of 10 to 12. One site's rounding error rises from 0.15 to between 0.19 and 0.22 of its deviation. The error of the mean over all phases, weighted by p (1 - p), goes from 0.032 to 0.037 logits for scores of -4 ± 1.6 logits, and from 0.068 to 0.038 at -7 ± 1.6.
- The fixed levels have no rounding phase, so unanimous rare scores keep an error of up to 1.25 logits, and their labels end near 0.99.
- The rounding bias at -4 ± 1.6 rose from -0.007 to -0.009 logits. The alignment's constants follow it.
- **While a third of the sites or more use a released SDK, a rare finding's clear positives are withheld.** Those sites must upgrade, or upload `.npy` bodies. Two gaps have their own entries: [the return of such labels](saturated-label-returns-early.md), and [votes on another proxy set](converted-votes-lose-saturation.md).

Now that a saturated vote no longer pulls inward, labels above 0.95 are published with 40% such sites. The lower ones are withheld as a precaution: without the withholding, 15 colluders made none of 40 wrong at 40%, 12 at 60% and 22 at 70%. By calculation, the other votes lose the margin that a first release needs at about 45%.

A threshold of 45% instead of 35% was built, and undone. With 12 to 200 sites, of which 40% or 44% had saturated votes and 15% colluded, it published all 7,680 labels of rare scores, of which 35% withholds 4,836. But a score just above the threshold gets a level that is over 2 logits too high, and such votes and the colluders are then a majority: 38 of 270 attacked labels became wrong within 12 rounds, against none. Keeping 35% only for centers near that level removed those, but still withheld 3,041 labels, and left 2 wrong ones that 35% does not have.

## Test

`test_rare_positives_keep_their_value_in_the_votes_of_released_sdks` demands the withheld labels, and is an expected failure: those votes lack the information.

`test_unanimous_rare_scores_keep_their_value` in `tests/aggregation/test_raw_predictions.py` fails on release 0.3.0, and `test_saturated_votes_of_released_sdks_give_no_wrong_label` without the withholding. `test_saturated_votes_do_not_help_colluders_to_raise_a_label_to_their_level` fails with a threshold of 45%. `tests/upgrade/test_vote_upgrade.py` upgrades a cluster of that release with an open round and an unresolved upload.
