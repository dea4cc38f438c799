# The learner's recipe

## Problem

The manual recommended one loss, half on the teacher and half on private labels, with weight decay ([agent.md](agent.md)). That was tuned on six rounds of photographs. On real X-rays, 12 honest sites took COVID-19's sensitivity from 0.54 to 0.09 in 48 rounds, while the teacher's AUROC rose and hid it.

## Prototype measurements

Each refit loses what the penalty removes or the backbone cannot express, and the next teacher inherits the loss. Over 48 rounds, the sensitivity fell from 0.49 to 0.20. It ended at 0.45 with a tenth of the decay, 0.38 with one backbone, and 0.41 with constant uploads, so the rule caused a quarter of the loss.

| 12 sites, round 300, X-ray / MRI | Teacher's sensitivity | Students' AUROC |
|---|---|---|
| One loss | 0.56 / 0.40 | 0.791 / 0.881 |
| The server keeps version 1's level and scale | 0.67 / 0.58 | 0.817 / 0.885 |
| Sites recalibrate their uploads | 0.74 / 0.62 | 0.808 / 0.886 |
| Sites upload private-only models | 0.66 / 0.59 | 0.817 / 0.907 |
| The teacher's fit plus a private residual | 0.75 / 0.67 | 0.838 / 0.914 |
| With 0.9 of that fit | 0.70 / 0.60 | 0.840 / 0.913 |
| With the level anchored too | 0.74 / 0.73 | 0.836 / 0.915 |

The last row was the starting point. It had not met bad sites or rare findings.

## Tuning

`benchmarks/learner_accuracy.py` ran 12 sites for 30 rounds, on seeds 1 to 3, with version 5 of the rule (9f894a5). [Accuracy](../docs/accuracy.md#the-built-in-learner) describes the data. Each row changes the prototype in one way, unless it says otherwise. The X-ray column mostly shows whether `Supine`, which only 41% of the images have a label for, reached its quorum: each seed without it costs about 0.024.

| Students' AUROC | X-ray | MRI, 15% bad | MRI's glioma at 4% |
|---|---|---|---|
| Prototype | 0.841 | 0.928 | 0.804 |
| Teacher's share 0.95, not 0.9 | 0.842 | 0.928 | 0.805 |
| Upload variance 72, not 24 | 0.842 | 0.929 | 0.805 |
| Initial variance 72, not 24 | 0.864 | 0.927 | 0.802 |
| Deployed variance 1 or 8, not 3 | 0.844, 0.834 | 0.930, 0.923 | 0.805, 0.802 |
| 256 components, not 160 | 0.817 | 0.930 | 0.806 |
| Whitening floor 0.1 or 0.005, not 0.02 | 0.862, 0.820 | 0.924, 0.931 | 0.805, 0.807 |
| No validation images | 0.863 | 0.932 | 0.809 |
| 256 components, floor 0.005, both variances 72 | 0.812 | 0.932 | 0.800 |
| The same with variances of 200 | 0.811 | 0.931 | 0.778 |
| Floor 0.1, but 0.005 in the upload's prior | 0.859 | 0.926 | 0.807 |
| ... and variances 48, 72 and 1.5 | 0.866 | 0.930 | 0.804 |
| ... and 256 components | 0.860 | 0.932 | 0.804 |
| **... and a teacher's ridge of 1e-4, not 1e-5** | **0.866** | **0.932** | **0.806** |

No single floor suited both sets. A site alone can fit only the strong components, and with more whitening, weak first votes failed to reach the quorum. Together, the sites can fit the weak components too. So only the upload's residual is whitened strongly.

The validation images stay out of the upload, at a cost of 0.004 on MRI. Otherwise they would return through the teacher and inflate every reported gain.

**A wrong baseline.** The first "pooled" model read the learner's own 160 components, and the prototype seemed 0.016 below it on MRI. With the whole embedding, pooled training reaches 0.956 instead of 0.946, so the gap was 0.026. The benchmark now takes the better of the two.

## Too few labels

The first guess was that a vote should need several positives. Each increase lost findings instead, because fewer sites remained for the quorum:

| Labels needed in each class | 0 | 1 | 2 | 3 | 5 |
|---|---|---|---|---|---|
| X-ray | 0.865 | 0.841 | 0.816 | 0.816 | 0.788 |
| Glioma at 4% | 0.895 | 0.804 | 0.719 | 0.612 | 0.580 |

With the final recipe, on seeds 11 to 13, after 48 rounds of version 5 (3da046e):

| AUROC (coverage) | Pooled | `--min-class-count 1` | 0 |
|---|---|---|---|
| Glioma at 4%, 12 sites | 0.925 | 0.817 (67%) | 0.900 (100%) |
| Glioma at 4%, 40 sites | 0.925 | 0.578 (0%) | 0.867 (100%) |
| The same with 15% bad sites | 0.925 | 0.571 (0%) | 0.842 (100%) |
| Bacterial and fungal pneumonia, 12 sites | 0.760 | 0.534 (0%) | 0.652 (83%) |

0 is more accurate here, but it is an option and not the default. The quorum then counts sites that never saw a case, so two or three hospitals can decide a trusted label, which `min_contributors` exists to prevent. A column of zeros can also mean that nobody looked. And it was the only unstable setting: the last row ended 0.033 below its best round.

## Result

On seeds 11 to 13 and version 5 of the rule (c135c19), 12 honest sites ended round 300 at 0.810 on X-rays and 0.943 on MRI. The teacher's sensitivity went from 0.53 to 0.55, and from 0.65 to 0.71. An imitation of the former loss on the same features ended round 48 at 0.781 and 0.893, and its sensitivity fell from 0.44 to 0.38, and from 0.40 to 0.31.

Version 6 of the rule (80f5051), which [Accuracy](../docs/accuracy.md#the-built-in-learner) reports, changed no mean by more than 0.001. With 12 honest sites, the gaps to pooled training were 0.016 for COVID-19, 0.007 for pneumonia, and 0.139 for `Supine`, which two seeds of three withheld. All three tuning seeds had published it, so that gain of the tuning did not carry over. On MRI, meningioma stayed 0.037 below, and the other classes at most 0.009.

Untested: hundreds of training sites, real proxy sets above 1,100 images, and sites with different scanners. The seeds split the same images, and the MRI set has no patient IDs, so one patient's slices can lie on both sides of a split.
