# A withheld label returned at the level of the saturated votes

## How it showed

A model that worked on the rule found it with `Aggregator`. When all 100 sites changed from vote version 1 to 2 in one round, all 18 withheld positives were trusted again at once, far below their unanimous votes of 0.996.

## Cause

The withholding read only the current round's ranges. The center had followed the saturated votes, and needs many steps to leave their level.

## Fix

The state marks such a cell with the tier value 0, which was unused. The mark stays until an update's noisy mean distance is within a third of the window's radius, and within 4 codes. That is post-processing, so it costs no privacy.

## What stays open

Noise passed that test early for up to 2 of the 18 labels, which were then too low for up to 11 rounds. A distant center's mean distance is at most one radius, so no threshold excludes that. Two alternatives were rejected by reasoning alone. A support test would never pass a cell with few or split votes. Another first release exceeds the privacy ledger's two per cell. Requiring several passes in a row was not tried, because the state has no free bit.

## Cost

After such a change, the last label returned after 20 rounds among 100 sites. Among 40 sites, 4 of 18 were still withheld after 21.

## Test

`test_labels_of_saturated_votes_return_once_the_sites_have_upgraded` in `tests/aggregation/test_raw_predictions.py` fails without the fix. Its case that allows no wrong label is an expected failure.
