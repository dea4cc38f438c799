# Labels that stopped at their limit were wrong

## How it showed

A model that tested the [redistribution](split-votes-get-labels-near-1.md) on a real node let 60 sites send the vote shares of three models, on ten classes. Nine colluders sent one-hot votes for the honest favourite. Up to 20 of 573 trusted positives were wrong, such as 0.93 for an honest mean of 0.33. Before the redistribution, 1 or 2 of about 133 were.

## Cause

A row above its limit had been withheld, and was now trusted with a label exactly at the limit. That is 1.4 logits above the 90th percentile of other images, which colluders raise further. Classes without hard votes had no other bound.

## Fix

In such classes, the lowest labels start to rise 27 codes below the limit. A label whose shift would exceed the limit must end 10 codes below it, or its row is withheld.

## Options

The figures are sums over version 2 of 125 networks with 600 images: 35 with ensembles of two to four models on 6 to 20 classes, and 90 with random kinds of votes.

| Margin of the redistribution | Margin of the label | Wrong labels | Trusted rows |
|---|---|---|---|
| Withhold above the limit | | 44 | 46,292 |
| 0 | 0 | 398 | 54,898 |
| 20 | 0 | 61 | 57,079 |
| 20 | 10 | 42 | 52,961 |
| 27 | 0 | 43 | 57,302 |
| 27 | 7 | 31 | 54,311 |
| **27** | **10** | 24 | 53,179 |
| 27 | 14 | 24 | 52,158 |

We expected the first margin to suffice. But with nine classes, the others take only 0.32, and 9 of 437 rows stayed wrong. The same margins on hard votes took an honest network from 334 trusted rows to 238, so those classes are unchanged.

## Cost

The second margin withholds 7% of the rows that the first one trusts. Without colluders, the network of the report falls from about 500 trusted positives, with up to 3 wrong, to about 125. It had about 236 before the redistribution and its margin on the centers.

In `benchmarks/label_types.py`, the worst seed now lacks up to 0.08% of the rows with 40 sites; the earlier figure was under 0.01%. We completed only the open loop with the default seeds.

## What remains

One network with six classes and ensembles of four has 10 wrong labels in 421 trusted rows under attack; it has 13 in 398 if rows above the limit are withheld.

## Test

`test_colluders_cannot_raise_a_class_far_above_an_ensembles_vote_shares` in `tests/aggregation/test_hard_votes.py`.
