# An ordinal teacher degraded while honest sites distilled

## How it showed

A model that tested the release candidate saw the AUROC fall from 0.93 to 0.90 in 100 rounds. Its run was not kept. A closed loop of `Aggregator` and the built-in learner's recipe shows the same: 12 sites, five grades on a line in 32 features, and 1,024 images. Categorical teachers kept their AUROC in that loop.

## Cause

It was in the learner: the teacher also fell with a plain mean or median as the rule.

1. **The heads' targets were cut off.** The learner stored each conditional probability as a code, which ends at 6 logits. A low grade's head exceeds that on all high grades, so each regression was flatter than the teacher, with a shifted threshold.
2. **The heads pivoted around the wrong point.** The recipe's priors, and its shrinking of the teacher, nearly fix the logit at the proxy set's mean. A high grade's head is trained only on images far from it, so it could move its threshold only through its slope. With few labels, the top grade's AUROC ended at 0.83.

## Fix

The regression reads exact conditional logits, weighted by the probability of their condition. Each head has the mean of its own training images as its origin (`learner/class_heads.py`). Checkpoints, exports and the other label types are unchanged.

The figures are the teacher's mean AUROC in versions 1 and 100, and the deployed students' accuracy at the end, for seeds 1 to 3. Seed 1 chose the candidates, and all three the final one.

| Median labels per site | Before | After | Students before | After |
|---|---|---|---|---|
| 400 | 0.997 to 0.980, 0.999 to 0.999, 0.986 to 0.984 | 0.998 to 0.996, 0.999 to 0.999, 0.999 to 0.999 | 0.82, 0.89, 0.83 | 0.94, 0.97, 0.94 |
| 150, with 3/4 of the features | 0.965 to 0.952, 0.976 to 0.970, 0.968 to 0.962 | 0.972 to 0.975, 0.983 to 0.982, 0.982 to 0.990 | 0.69, 0.73, 0.66 | 0.79, 0.82, 0.82 |
| 60 | 0.899 to 0.879, 0.920 to 0.903, 0.938 to 0.907 | 0.915 to 0.918, 0.923 to 0.917, 0.946 to 0.933 | 0.60, 0.61, 0.61 | 0.67, 0.67, 0.70 |

**A smaller loss remains with few labels and few sites.** The worst run above loses 0.013, and no more by version 400; with a median as the rule, it loses 0.016. With 40 sites and 60 labels, two new seeds gained 0.011 and 0.009.

## Options

These are prototypes on seed 1, with the AUROC of version 70 for the three rows above. The unchanged code has 0.980, 0.952 and 0.879 in version 100.

| Change | 400 | 150 | 60 |
|---|---|---|---|
| Weights alone | 0.989 | 0.957 | 0.882 |
| Exact logits alone | 0.994 | 0.962 | 0.880 |
| Both | 0.996 | 0.964 | 0.879 |
| Both, and no gain in the rule's alignment | 0.997 | 0.963 | 0.883 |
| Exact logits, and no alignment | 0.997 | 0.960 | 0.873 |
| Both, and the origins for the residual only | 0.996 | 0.968 | 0.922 |
| Both, and the origins for the initial head too | 0.993 | 0.974 | 0.915 |
| Both, the origins for the shrinking too, and a level anchor on the condition's images | 0.996 | 0.975 | 0.914 |

With the origins for the residual only, accuracy still fell by up to 0.07 on other seeds. The level anchor on the condition's images was no better than the existing one, so the fix omits it.

**Wrong guesses.** The level anchor was the first suspect, but removing it made the loop worse. A logistic regression on the teacher, and omitting confident targets, gained little. Turning off the rule's calibration or alignment stopped the slow decline in one network, which pointed at the rule; but they only compounded the learner's error, and removing the alignment cost accuracy elsewhere.

## Cost

Weights make the fit of an ordinal teacher read nearly every image once per head. We did not time that, and ran no real images. In `benchmarks/label_types.py`, every ordinal teacher gains accuracy, but the baselines [gain more](../label-types.md#after-the-fix-of-the-ordinal-heads).

## Test

`tests/learner/test_ordinal_distillation.py`. Over six secrets, its loops lost 0.012 to 0.019 before the fix, and at most 0.005 after it; the limit is 0.008.
