# Colluders widened the window where sites score one image type

## How it showed

A model that tested the first fixes of version 7 on a real cluster found two attacks, which also work on 0.5.0. In both, honest sites score one image type each, and 15% colluders score all, so they have nearly half of every cell.

1. With four types of unequal size, 2% to 20% of the trusted labels were wrong in every version, also on images that nobody attacked.
2. With five types of 17 precise sites, and colluders who jointly add or subtract 3.5 logits, 3.5% to 5% were wrong.

## Cause

1. The smallest type's sites had a weight of 1. A guard's sum counts 32 per vote, and `_align_centers` divided it by the small total without the clip that a release has. The sampled centers ended up to 15 logits off, which counted as a move of the votes, and gave the widest window.
2. The deviation was measured against a consensus of which the colluders were 47%. The window had 36 codes instead of 8.

## Fix

1. The sample's shifts are clipped to the window.
2. If the limited sites have 30% to 50% of the votes, the deviation is measured without them, but is at least 16 codes. Cells that failed their support test do not count as a move then.

## Options for the second attack

The figures are wrong and trusted labels of 10,000, in version 5.

| Option | Offset 2 | Offset 3.5 | Offset 5 |
|---|---|---|---|
| Only the clip | 5 of 9,231 | 341 of 5,930 | 145 of 960 |
| A support radius from a robust scale of each cell's votes | 3 of 6,433 | 120 of 2,840 | 0 of 170 |
| The unlimited sites' deviation | 0 of 977 | 0 of 27 | 1 of 65 |
| The same, but at least 16 codes | 1 of 8,448 | 4 of 3,066 | 5 of 233 |
| **And no move from unverified cells** | 1 of 8,448 | 1 of 3,684 | 0 of 286 |

## What stays open

Colluders who scatter independently by 3.5 to 5 logits are not found as a group. In the same network, they made 0.1% to 4.4% of the trusted labels wrong, with a window of 14 to 16 codes. The robust radius lowered that to at most 0.3%, but cost an honest network that scatters by 1 logit 11% of its first labels. We did not adopt it, and did not run it on the benchmarks. A [later fix](dominant-colluders-escape-their-limit.md) limits those sites instead.

## Test

`tests/aggregation/test_image_types.py` fails on 0.5.0.
