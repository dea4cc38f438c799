# Colluders with nearly half of each cell escaped their limit

## How it showed

Both cases have 85 honest sites that score one of five image types each, and 15 colluders who score all.

1. Colluders who scatter independently made up to 7% of the trusted labels wrong. That was [left open](image-types-widen-the-window.md).
2. A model that tested the first fix for it added 15 noisy honest sites to an attack by a correlated group. **Then up to 29% of the trusted labels were wrong,** also without that fix.

## Cause

The earlier fix acts only if the limited sites have 30% to 50% of the votes.

1. Independent errors form no correlated group, so nobody was limited.
2. The colluders pull the centers, which gives one image type's honest sites a shared residual. They became a second correlated group. Both together had over half of the votes, so the window had 57 codes instead of 20, and that type's cells had no limit.

## Fix

`dominant_sites.py` acts only where the fault budget exceeds 30% of a covered image's mean vote count. A site with over twice the median site's scatter is a candidate, like the groups' members. If the candidates have a majority on any covered image, only the budget's number with the most votes remain, and those that the scan has limited. The result replaces the groups only if it has 30% to 50% of the votes. Colluders could exploit that ranking, which was [replaced](generalists-displace-colluders.md).

## Results

A figure is the wrong and the trusted labels of 6,000, in version 1 of one seed. The colluders also add 5 logits to 2% of the images.

| Colluders' offset | Honest scatter | Before | Only scattered sites added, from 3 times the median | Chosen |
|---|---|---|---|---|
| Independent, 5 | 0.2 | 40 of 1,261 | 13 of 1,207 | 0 of 1,235 |
| Independent, 5 | 0.5 | 146 of 1,999 | 0 of 1,362 | 0 of 1,362 |
| Independent, 3, a second seed | 1 | 46 of 4,528 | 46 of 4,528 | 0 of 3,535 |
| Seven joint and eight independent, 5 | 0.2 | 12 of 543 | 0 of 481 | 0 of 481 |
| Joint, 3.5 | 0.2, and 2 for 15 sites | 744 of 2,629 | Not run | 0 of 1,142 |

Of 72 sampled versions of 18 networks, the chosen rule had two with one wrong label, and none with more. In seven further attacks with another seed, among 100 or 200 sites, version 1 had up to 373 wrong labels before, and no version has one now.

We first expected that adding the scattered sites would suffice. But each added site brings the limited ones closer to a majority, which has no limit, and that led to the second case.

## Cost

An honest network whose generalists scatter over twice as far as its specialists sends the same uploads. If they are 15 of 100 sites, 87% to 97% of the labels are trusted in version 5, against over 99%. Honest networks without such sites were unchanged, and so is any finding whose covered images have over 10/3 of the fault budget in votes.

## Test

The tests with `scattered` or `seem_correlated` in their names, in `tests/aggregation/test_image_types.py`.
