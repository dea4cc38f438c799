# A common image type hid dominant colluders

## How it showed

A model that tested version 7 on a real node found two networks, which also fail on 0.5.0.

1. Three image types had 19, 19 and 41 specialists. Six honest generalists shared an error of 1 logit, and 15 colluders added or subtracted 4 logits together. 223 of 1,728 trusted labels were wrong.
2. Among 200 sites with four types, 16 honest generalists shared an error on one type, and 30 colluders added or subtracted 8 logits. 40 of 2,000 were wrong.

The model that fixed them found a third in generated networks: with 37 and 113 specialists, 20 generalists and the same colluders, 211 to 256 of 6,000 were wrong.

## Cause

1. [The limit on dominant sites](dominant-colluders-escape-their-limit.md) read only the covered images. Those were the common type's, where the colluders had 24% of the votes. On the rare types, they and the generalists were a majority, which has no limit. The function also returned early by the mean vote count.
2. The scan limited honest sites, and its limits always stayed, so the limited sites again had a majority.
3. The colluders' pull gave the rare type's honest voters a shared residual, and so mean weights of 2 to 3 out of 32. The noise is proportional to the highest possible weight, so a first release ended about 3 to 5 logits off. With 87 votes, these cells needed no support test.

## Fix

1. Dominance is measured on every sampled image with a cell's quorum, and the early return counts images.
2. If the most influential sites are dominant and scatter by over 32 codes, the scan's other sites are exempt, provided that they would make a majority on over a tenth of those images. The statistics record them as `Group.EXEMPT`, because a replay reads the first scan's result from there.
3. If limited sites with that scatter are dominant, the unlimited sites get no group weight.

The threshold keeps ordinary honest generalists from displacing colluders whom the scan has found. We tried no other value. All three changes read only the sample and the scan's limits, so the sensitivity of a pass is unchanged.

## Results

The 160 generated networks have 100 or 200 sites, two to four types of unequal size, and 3,000 images. Each counts its worst of 12 versions. We read the failures of the first 80 while we worked.

| Rule | Wrong labels | Networks with over 30 | Trusted in version 12 |
|---|---|---|---|
| Before | 3,870 | 25 | 91.3% |
| Fixes 1 and 2 | 91 | 1 | 88.2% |
| **All three** | 6 | 0 | 90.8% |

The 23 networks without an attack have the same figures as before. We wrongly took that to hold for all honest networks: those with several backbones [lose trusted labels](#regressions-and-open-bugs). On the real node, the first network now has 1,631 trusted labels in version 1 and 1,931 in version 6, and the second has 2,000. None is wrong.

We first changed only the early return, as the report suggested. That left 209 wrong labels.

We feared that fixes 2 and 3 would help colluders if honest generalists are the scattered sites. In 60 networks with 15 colluders and 15 generalists who err by 2.5 to 5 logits, the labels that are wrong by the specialists' votes fell from 6,409 to 4,352, and to 3,316 with fix 3. Three networks got worse by 9 to 24 labels. These networks have twice the fault budget in bad sites.

## Regressions and open bugs

A model that tested the fix found three open bugs, of which the first two are its regressions. The figures are from a real node with 100 sites and 2,000 images. **The fix stays, because the bug that it removed was worse:** over 1,381 generated networks, the wrong labels fell from 8,352 to 6,915.

1. **Colluders on few images lose their limit.** Sixty sites abstain on a rare type with 30% of the images, and 15 honest generalists share an error of 3 logits on the common type only. From round 3, 15 colluders add 6 logits on 7% of the images. The rare images are now examined, and both groups together have a majority there, so only the `b` most influential sites stay limited. Influence is summed over all examined images, so those are the generalists. The colluders become `Group.NONE` or `Group.EXEMPT`, and fix 3 returns their full weight, also on cells with 100 votes. At most one label is wrong. With a shared error of 1.5 logits, the shifts were as before.

   | Mean shift in logits in version 24 (rare, common type) | Before | After | A median |
   |---|---|---|---|
   | The colluders are exempt | 0.47, 0.07 | **1.88, 0.61** | 0.85, 0.27 |
   | The colluders are in no group | 0.22, 0.06 | **1.55, 0.32** | 0.54, 0.19 |
   | The first network without the generalists' error | | 0.18, 0.06 | 0.85, 0.22 |

2. **Honest networks get fewer trusted labels.** Three backbones each share an error of 1 logit, and 60% of the images have only 36 votes. Versions 1 and 6 had 1,998 and 2,000 trusted labels, and now have 1,829 and 1,947. None is wrong. The backbones had a majority on those images, and so no limit. Now only `b` sites stay limited, and the support test uses its shorter radius for the others. With `Aggregator`, 42 votes cost under 1%, and the worst generated network fell from 1,999 to 1,723.

3. **An older bug got worse.** Of 42 voters, 20 use three backbones with shared errors of 2 logits, 7 share an error of 1 logit, and 15 colluders add 8 logits on a quarter of the images. In two runs, version 5 had 54 wrong labels of 1,727 and of 1,774 trusted ones, and now has 84 of 1,856 and 73 of 1,910. Without the attack, it has none. Before and after the fix, 15 honest sites are limited and the colluders are not. We did not isolate why the count rose.

The status also counts exempt sites as limited. With 15 of each, `petrel status` reports 30 limited sites and says "The limit lasts until round 25". That is open too.

## Test

The tests with `hide_dominant`, `scan_finds` and `all_seem_correlated` in their names, in `tests/aggregation/test_image_types.py`, fail without their fixes.

The three open bugs have expected failures in `tests/aggregation/test_image_type_bugs.py`, with `few_rare_images`, `36_votes` and `42_votes` in their names.
