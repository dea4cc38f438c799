# Unanimous votes of 0.12 got trusted labels of 0.68

## How it showed

A model that tested the teacher on a real node found it. All 100 honest sites scored 805 images near 0.12, and differed only in the level and the scatter of their clear negatives. About 800 of those labels were above 0.5. Release 0.3.0 gave 0.17, so this was a regression of the [guard on uncalibrated votes](biases-split-unanimous-votes.md).

## Cause

The biases of the negatives were also removed from the unanimous votes, which split them. The guard had replaced a short upper radius of that correction. But the guard's distance grew with the window, and the negatives' scatter made the window 4 logits wide. The property test had no population whose sites differ only on their negatives.

## Fix

- The guard holds a center 7 codes from unanimous votes in any window. Its ramp is 3/4 of a width, and outside the bisection it has the rank of the other guard, so that scattered votes keep their range.
- The short upper radius is back. The full one applies only if removing the biases makes over 15% more votes agree on the sampled images beyond it.
- Only a [fallback score](fallback-scores-hide-biases.md) is left out of the biases.

The real node now gives 0.17, with no label above 0.5.

## Failed attempts

The third column is the share of positives that colluders flip if 40 sites are 4 logits low and votes scatter by 1.3 logits. The last is the average precision below the oracle on `skill` under `quiet/halves`, as the mean of three seeds. These prototypes lacked the short upper radius.

| Guard | Most wrong unanimous labels in a version | Flipped | Precision gap |
|---|---|---|---|
| The distance grows with the window | 100% | 0 | 0.16 |
| Fixed distance, a full ramp, the higher rank | 0.5% | 46% | 0.18 |
| The same with a third of the ramp | 8% | 11% | 0.18 |
| Half the ramp, and a distance that grows by an eighth of the width | 13% | 2% | 0.17 |
| **Fixed distance, 3/4 of the ramp, the lower rank** | 1.7% | 1.5% | 0.14 |

The lower rank with the growing distance let colluders take 186 labels of one population out of range. A tight and a loose guard together were no better than one.

## The precision on `skill`

Before the guard, that gap was 0.10. It had risen for two reasons, and disabling both restored it. The window's estimate compared sharpened votes with unsharpened ones at one radius, which made the window too narrow; that is fixed. The rest is the guard itself. A positive that a skilled minority recognizes has the same uncalibrated votes as a negative that colluders raise, and each looser guard that we tried moved unanimous labels.

## What stays open

Of 900 random histories, a third of them with the new shape, 9 exceed the property test's limit. On the first 450, it is 4 now, 12 before this fix, 1 before the guard, and 131 on release 0.3.0. These histories also served to choose the fix. Most of the failing cells that we examined have few honest votes or were provisional before, in a window of 1.4 to 4 logits. The guard's force is the margin of its rank over the faulty votes, which is then below the noise.

Two further attempts were undone. One limited the window to 0.4 codes per voter, or to 28 codes if that is more. The other also required support from the uncalibrated votes within a fixed radius.

| Histories over the limit | Of 603 used for tuning | Of 900 others | Of 900 more |
|---|---|---|---|
| The rule | 8 | 4 | |
| The narrower window | 3 | 3 | |
| 28 codes for all findings, and a raw radius of 18 codes | 1 | 1 | |
| The narrower window, a raw radius of 23 codes, and a lower threshold in retests | | | 1 |

None removed the failures, and the last [left up to 24% of an honest roster's positives without a label](guard-lowers-precision.md). A model that tested it also found that sites which round to two decimals lost 46% of their first labels, and that a large change took 8 rounds instead of 5. The narrower window alone gave 17 wrong labels instead of 5 in one case, because a retest no longer noticed moving labels. With a radius of 18 codes, a scattered roster of 30 kept 37% of its labels.

## Cost

Where 30 or 40 sites are really 3 or 4 logits low and votes scatter by 1.3 logits, colluders flip up to 2% of the positives instead of none. The statistics have four more bytes per site and finding.

## Test

`test_scatter_on_the_negatives_does_not_move_scores_on_which_the_sites_agree` in `tests/aggregation/test_raw_predictions.py` fails without the fix. The property test has the shape `scattered`, and `test_trusted_labels_with_few_honest_votes_stay_near_their_predictions` is an expected failure.
