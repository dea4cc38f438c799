# A withheld label returned at the level of the saturated votes

## How it showed

A model that worked on the rule found it with `Aggregator`. When all 100 sites changed from vote version 1 to 2 in one round, all 18 withheld positives were trusted again at once, far below their unanimous votes of 0.996.

A later measurement showed that a partial upgrade was worse. If 30 of 100 sites kept version 1, all 37 withheld positives returned too low, and 35 were still wrong after 16 rounds, without any faulty site. With a steady 33 such sites, 15 colluders held 10 of 40 positives too low.

## Cause

The withholding read only the current round's ranges. The center had followed the saturated votes, and needs many steps to leave their level. The remaining saturated votes also pulled it back, although such a vote says only that the score is beyond a threshold.

## Fix

- A saturated vote never pulls inward. Both guards still count it at its level, and it changes the pull by at most as much as before, so the guarantee and the privacy loss are the same.
- The state marks a withheld cell with the tier value 0. A count rises with each update whose noisy mean distance is within a third of the window's radius, and within 4 codes, and falls with any other. The label returns at 8. Such a cell publishes no code, so three bits of its offset hold the count, and its center is kept in quarters of a code.
- Updates do not count while the label saturates more than b sites, because the other votes then pull too weakly for the test.
- A center above logit 3 returns at once, since it cannot be 0.05 too low.

## Failed and rejected attempts

With one update instead of four, noise returned 1 to 9 of 37 labels early after a full upgrade. A count that falls by one instead of restarting was faster, but returned a wrong label in two of 18 cases instead of one. A support test would never pass a cell with few or split votes, and another first release exceeds the privacy ledger's two per cell; both were rejected by reasoning alone.

Four consecutive updates were too few if 15% of the sites kept version 1 and 15% colluded: 17 of 800 labels returned too low in 20 runs of 60 rounds. With the count of 8, none did, and none of 4,800 in six other cases, which had 1. The test reads noisy values, so no finite count excludes an early return. By calculation, its probability is about 1 in 10,000 per attacked label, against the guarantee's 1%.

## Cost

After a full upgrade of 100 precise sites, clear positives return within 16 rounds. Of 800 labels near 0.8, 399 were still withheld after 24 rounds, 102 after 40 and 15 after 60; with four consecutive updates, 160, 27 and 4. Such labels stay withheld while over 15% of the sites keep version 1.

## Test

`test_labels_of_saturated_votes_return_once_the_sites_have_upgraded`, `test_saturated_labels_return_at_the_votes_after_a_partial_upgrade` and `test_saturated_votes_do_not_help_colluders_to_lower_a_label` in `tests/aggregation/test_raw_predictions.py` fail without the fix. `test_colluders_do_not_make_a_saturated_label_return_early` fails with four consecutive updates.
