# Which checkpoint becomes `best/`

## Problem

`best/` was the checkpoint with the highest validation score. In a trial on real X-rays, three sites with 16 to 21 validation images kept their initial model, although their latest was 0.03 to 0.16 of AUROC better. A site without labels has a constant score, and ties went to the earliest checkpoint, so it deployed an untrained model.

## Options

Prototype measurements on real X-rays and MRI slices, at round 300, with 12 / 40 sites (a median of 25 / 9 validation images). The threshold was chosen on the same runs.

| Rule | Test AUROC | Rejects shuffled scores |
|---|---|---|
| The highest score | 0.870 / 0.787 | 99% / 95% |
| The latest, unless worse by 1.645 paired standard errors | 0.876 / 0.830 | 86% / 51% |

The prototype missed a slow decline. That leaves the question of what the latest is compared with. `experiments/checkpoint_selection.py` simulates 300 sites for 100 rounds, with synthetic scores, so only its comparisons mean something. The true AUROC rises from 0.70 to 0.85, and then stays, declines steadily to 0.65, or collapses to 0.5 for the last ten rounds. Each cell is the selected model's mean true AUROC with 9 / 25 / 200 validation images.

| Rule | Rise | Slow decline | Collapse |
|---|---|---|---|
| The highest score | 0.824 / 0.848 / 0.850 | 0.782 / 0.802 / 0.831 | 0.823 / 0.848 / 0.850 |
| Always the latest | 0.850 / 0.850 / 0.850 | 0.650 / 0.650 / 0.650 | 0.500 / 0.500 / 0.500 |
| Test against the current `best/` | 0.850 / 0.850 / 0.850 | 0.650 / 0.650 / 0.706 | 0.674 / 0.850 / 0.850 |
| **Test against the highest score** | 0.850 / 0.850 / 0.850 | 0.661 / 0.694 / 0.798 | 0.716 / 0.850 / 0.850 |

## Decision

`best/` is the latest checkpoint that is not significantly worse than the highest-scoring one. Against the current `best/`, insignificant steps add up without limit. We expected the maximum of 100 noisy scores to be an unfair opponent that rejects good models. It cost nothing here, because a rejection selects a slightly earlier model that is as good. The rule is also a pure function of the kept checkpoints, so a retraction or new validation data needs no further state. The simulation keeps every checkpoint, and the agent keeps eight.

**The cost:** with few validation images, the old rule protects much better against a real decline. A small site now relies on the cluster's alerts and retractions for that.

The learner returns its metric on fixed bootstrap resamples, and the agent takes the standard deviation of two models' differences. Per-image losses would have been smaller, but AUROC has none, and only the learner knows which images share a patient. A plain float carries no error estimate, and a guessed tolerance would depend on the metric's scale. So it keeps the highest score, now with ties going to the latest.
