# Decoys, false families and the first release

[docs/combining.md](../docs/combining.md#group-limits) describes the result. A figure is the shift of the attacked images over the shift that extreme votes give a median, as a mean of five findings. Unless marked otherwise, it is of seed 0, 600 sites with rosters, and 60 of 20,000 images. The finding with 60 voters adds about 0.1 of noise. Pushes and errors are in honest standard deviations.

## Problem

The worst concentrated attack reached 1.2 to 2.2 two rounds after it began, against a goal of 0.5, and 0.78 for version 2. Colluders who also pushed 4% of the images passed the scan as a family. An attack on the first release reached 1.4 to 2, and two attacks forced a long step. At 1,000,000 images, one attack got 62 honest sites excluded.

## The estimator cannot do it

We hoped for a bound that does not rest on finding anyone. But the median has the smallest worst-case bias of all estimators of location, so half of it needs information from other cells. Noiseless resting points with the rule's own weights and window confirmed it:

| Influence function | Extreme votes | A push of 1.2, with decoys |
|---|---|---|
| Clipped | 1.0 to 2.7 | 0.6 to 2.2 |
| Redescending to zero, one width beyond the window | 0.0 to 0.4 | **0.8 to 3.4** |
| Clipped, and the colluders' joint pull limited to 1/40 of width × weight | 0.3 to 0.7 | 0.2 to 0.7 |

Redescending flattens the honest votes' restoring force, and colluders simply vote at the window's edge. The last row assumes that the group is known, so the work went into knowing it. The clipped mean exceeds the median because its window reaches further up, and because calibration sharpens the scale.

## Each part's gain

| Part | Without it | With it |
|---|---|---|
| The scan's *contrast*: the evidence over the group's unwhitened deviation on the median image | Decoys: 1.2 to 2.2 on seed 404, and nobody excluded | Excluded on 19 of 25 findings. With the next row, at most 0.39 |
| Families, with a limit on their joint pull | A shared error of 0.3 and a push of 1.2: 0.43 to 1.46 at rest | 0.44 to 0.96. The rest is mostly the roster of 60 |
| 10 steps of the search for families, not 3 | 39% of a family with a shared error of 0.15 found | 48%; on `skill` 62%, not 21% |
| A scan before version 1 | An attack from the start: 1.4 to 2 | At most 0.25 in every round |
| No longer step after an early exclusion, which that scan made needless | Colluders sacrificed a few sites to get that step | At most 0.22 |
| A longer step only beyond a move of 0.7 deviations, and a shorter one in a window that holds most votes | With only the first, a swing of the level kept 0.56 on `skill` | 0.33 |
| The fold's limit from the cell's total weight, not from chance | 13 excluded sites of 49 kept 1.2 to 2.3 on `digits` | 1.1 to 1.8: little gain, but one formula for both limits |
| A contrast of at least 3 for every exclusion | 62 honest sites of `tabular` excluded at 1,000,000 images; theirs was 2.1 | None in the same six rounds |
| Members must be nearer to their mean than to the rest, and a group is not searched twice | Up to 14 honest sites excluded beside the colluders of a finding | Up to 3 |
| No second search on the signs of the votes | 26 honest sites of `backbones` (seed 404) excluded beside 36 colluders who lowered their level. Balanced sizes from the start: 0.21 to 0.59 | Those colluders are a family: 0.16 to 0.37. The search takes 11 core-seconds, not 19 |

With no attack, nobody was excluded in three rounds of 55 networks of 40 to 600 sites, seeds 0 and 404.

## Costs

- **Accuracy.** Without noise, the limit on families cost 0.1 thousandths of AUROC, as a mean of six populations and two seeds: from a gain of 1.5 on `digits` to a loss of 2.2 on `pretrained`, whose smallest backbone is its best. That loss was on the findings with 60 and 135 voters: 10 and 7.5 with noise. A threshold that rises for few sites left 4.4 and 1.1. A limit of 1/60 cost a third more.
- **Privacy.** One changed value changed the members of an excluded group in 20 of 100 trials, not 9, by at most 4 sites as before.
- **Statistics** take 112 instead of 84 ms per finding, on a busy core. The kernel sums each vote once, as before; shards took 23 ms with families and 25 without.
- **Version 1** waits for its scan. With 600 sites, 200,000 images and 20 findings, on three nodes of four cores of an overloaded machine, that was 35 of 42 s, still with the search on signs. The search does not shrink with the images, and runs only on the coordinator. Scanning every round first would add that to every teacher wait.

## What failed

| Idea | Result |
|---|---|
| Limiting the groups that the site weights find | Their search gave colluders separations of 3 to 6 on `skill`, like honest sites. Its ridge is 8 times larger, and its groups have fixed sizes |
| A family's limit from its own usual pull | 0.88 against 0.68 on `skill`, and it needs one sum per family |
| Powers of the whitening matrix, smaller ridges, partial correlations, normalized images | They found 21% to 44% of the weak family, against 39% |
| A second search without the families found so far | 42%, against 48% for the same work in one search. The weak family's true separation is often 9 to 13, so the search is the limit, not the sample |
| The contrast without a floor | Readers who answer yes or no agree on the median image, and were excluded with most secrets. The test's one secret had passed |

## What remains

- **A weak family** with a shared error of 0.15 and a push of 0.7 is the best attack that we found. It is too close to its ordinary images for the scan, and often too weak for the search for families. The median moves by 0.4 to 0.55 under the same attack.
- **Attack by attack,** no rule that sharpens the scale can stay below half of the median: a push that is too small to detect moves both in proportion.
- **Rosters of 60.** Nine colluders with a shared error of 0.3 are no more distinct than honest sites, and reach up to 2.3.
- **Later first releases and real moves of the consensus** still give a new attack a long step.
