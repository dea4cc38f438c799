# The projection raised a class far above all of its votes

## How it showed

A model tester found it on a real cluster, with 60 sites and ten classes. Sites named one class, or two with 0.5 each.

- **With honest sites only,** where a tenth of the images got two classes, 3% of the trusted positives were above every vote: 0.93 against at most 0.5. [Shifted windows](../hard-class-labels.md) introduced this.
- **With 15% colluders and no class with hard votes,** centers of 0.02 to 0.18 rose to trusted labels of 0.94 to 0.98. This case was older.

## Cause

Both limits on a rise assumed that there are votes far above the center. With hard votes, a center of 0.3 was taken for a share of votes near 1. Otherwise the limit was the interquartile range, which for votes of 0 and 0.5 lies below the center. The noisy state cannot show where the votes end.

## Fix

The sample can. Each class has a table from a center to its highest label: 1.4 logits above the high votes of the sampled images that have bimodal votes and can have that center. One image in a hundred is ignored. A row above the table is withheld. The table reads only the secret pool, so the projection is still post-processing.

## Options

Each figure is from version 2 of one seed: the share of trusted rows, and the number of wrong labels. The last row includes the [fix for old classes](colluders-keep-old-class.md).

| Limit | Two classes on a tenth of the images | Colluders, no hard votes | Colluders, hard votes | Ten classes, logits that scatter by 4 |
|---|---|---|---|---|
| None | 97%, 61 | 40%, 22 | 68%, 17 | 100%, 0 |
| From all sampled images | 75%, 2 | 18%, 0 | 15%, 0 | 87%, 0 |
| The same, lowest of all classes | 74%, 2 | 15%, 0 | 7%, 0 | 13%, 0 |
| **From images with bimodal votes** | 75%, 3 | 18%, 0 | 15%, 0 | 97%, 0 |

We first expected the quantiles of scattered votes to leave enough margin. But their 4-bit levels are 2 logits apart, so the quantiles are often equal, and the lowest of them was too low.

## Cost, and what remains

The table is per class, so a few images with sparse votes also withhold correct rows of split one-hot votes. Colluders can probably cause that with soft votes; we did not measure it. If the sample has no such image, a rare one still gets its wrong label.

On a real cluster, the tester's honest network still had 3 to 6 wrong labels among 1,490 trusted positives, against 61 before this fix and 0 before the shifted windows. Noise takes some centers above all sampled votes, where the table has no limit. A margin of 7 codes on the centers gave 0, and trusted 66% of the rows instead of 77%. But it trusts only 8.5% of the rows in the test with colluders and hard votes, which requires 10%, so it was not applied. A margin of 14 codes cost more, and one only for images with two values left a wrong label and failed that test too. A [later fix](split-votes-get-labels-near-1.md) has the margin without that cost.

## Test

`test_class_whose_votes_are_at_most_one_half_gets_no_label_near_1` and `test_colluders_cannot_raise_a_class_far_above_honest_votes_of_one_half` in `tests/aggregation/test_hard_votes.py`.
