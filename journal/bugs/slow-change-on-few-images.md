# A change on few images takes over 13 rounds

## How it showed

A model that tested the teacher on a real cluster found it. On a roster of 40 sites that deviate by 0.1 logits, a move of 6 logits on 20 images took 19 to 20 rounds.

## Cause

The sample hardly sees the move, so the window stays narrow, and a step covers at most 2.25 of its radii.

## Fix

None; the bug is open.

## Failed attempt

A smallest width of 9 codes instead of 3 covered 90% of that move in 11 rounds instead of 14, at nearly the same error. But the speed stays proportional to the width, about 0.5 logits a round, so a move of 8 logits would still take over 13. A cell's pull is the same for any distance beyond the window, so a longer step would overshoot near votes and oscillate. Telling the two apart needs more state per cell, or another pass and its privacy loss. The attempt was not kept, and its effect on attacks among precise sites was not measured.

A finding with nearly constant scores is slower still. False positives that release 0.3.0 had left on two such findings took 39 and 52 rounds to recover. Without the limit on an outlier's gain they took 36 and 44, because the window is the narrowest one.

A prototype then added that state: each cell's count of consecutive noisy pulls beyond 0.6 of the window's radius in one direction. From the third, the step doubled in each round, up to a limit. The table has the rounds in which the median label covered 90% of a move, and the furthest that any label passed its votes.

| Limit | Roster, 6 logits | Roster, 8 logits | Flat finding, 7 logits | Overshoot in logits |
|---|---|---|---|---|
| No count | 20 | Over 24 | Over 24 | 0.3 |
| 2 times | 7 | 10 | Over 24 | 1.7 |
| 4 times | 5 | 6 or 7 | Over 24 | 2.1 |
| 8 times | 5 | 5 | 21 or 22 | 4.2 |

The count shows that the votes were distant, but not how distant they still are. So every limit published labels far beyond the votes, outside the guarantee for so narrow a window. Colluders at a cell's quorum also moved a label by 1.1 logits instead of 0.7. The prototype was not kept.

## Test

`test_few_labels_of_a_flat_finding_follow_their_votes_within_13_rounds` is the expected failure for flat findings.

`test_precise_sites_of_a_small_roster_move_few_labels_within_13_rounds` in `tests/aggregation/test_raw_predictions.py` is an expected failure.
