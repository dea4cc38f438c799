# Measuring the rule in a closed loop

[The accuracy page](../docs/accuracy.md) has the held-out figures. [Version 4](combining-version-4.md) has the changes to the rule.

## Problem

The [earlier benchmark](evaluation.md) ran 4 to 10 rounds of fixed models. Its one closed loop had 10 rounds, and was never run on version 3. A prototype with 200 rounds of distillation then measured a mean label of 5.4 times the prevalence with only honest sites, and an AUROC of 0.72 against a median's 0.86 where sites see different features. No row of the benchmark showed either.

## Design

| Choice | Alternative | Why |
|---|---|---|
| Logistic heads, one batched Newton step a round, and added parameter noise | Each site trains a network by stochastic descent | The fixed point is exact and the noise is a parameter, so a drift is the rule's. The price is that no site is nonlinear in its features |
| A `memorizing` scenario | Heads alone | A head cannot keep an error on single images, so neither noise nor a concentrated attack would accumulate. With memorization, the teacher's error grows from 0.14 to 0.23 logits |
| One finding per run, and 8,192 images | Several findings | Runs are independent and parallel. A change that scans only some findings in each round would need more |
| Each run is a subprocess of a given interpreter, through `Aggregator` alone | A worker that serves rounds over pipes | Any commit can stand beside the current one, and the cache key is that interpreter's source |
| The sites are separate from the rule | One loop | The same sites drive a real cluster in `tests/faults/test_distilling_sites.py` |
| Attacked images are outside the secret pool | Random images | The pool has a quarter of 8,192 images, but 1% of a full-size set |

Encoding took 60% of a small round, because `Aggregator` made the same NumPy calls for each site. It now encodes sites in batches.

Feature extraction with six PyTorch threads on a busy machine took about three times the CPU time of one thread. It now runs one batch per thread.

## What real backbones showed

This section and the next are of commit 05b42e1.

Sites with different backbones shrink the teacher under **every** rule, since each keeps only what its features can express. On `backbones`, the deviation of a median's logits is 1.75 in version 1. After 200 rounds it is 1.61, 0.85 and 0.32 at private shares of 0.5, 0.05 and 0.01. Sites at 0.05 reach 0.937 AUROC from Petrel's version 1, and 0.930 after 200 rounds. With fixed private data, later rounds add nothing; they serve new data and new sites.

Release 0.2.0 hid the shrinkage behind its sharpening. At a share of 0.5 its students were better than version 4's, 0.927 against 0.922. At 0.05 its level was 2.5 on `backbones`, and 5.5 on `digits`.

## Why version 4 still loses ranking

Each row changes one setting, on seed 500. Cells are the teacher's AUROC, its log loss and the deviation of its logits.

| Rule | `partial`, 0.05 | `digits`, 0.01 |
|---|---|---|
| Default | 0.817, 0.173, 0.53 | 0.856, 0.193, 0.45 |
| Noise of 1 instead of 16 | 0.815, 0.172, 0.54 | 0.843, 0.211, 0.44 |
| No group weights | 0.849, 0.172, 0.44 | 0.858, 0.193, 0.45 |
| No calibration | 0.864, 0.181, 0.24 | 0.898, 0.200, 0.26 |
| Median | 0.867, 0.181, 0.23 | 0.907, 0.200, 0.23 |

Our first guess was the rule's noise, and it was wrong. Calibration keeps the teacher's scale at twice the sites' own, which improves the log loss and costs ranking. This was found after the rule was frozen, and calibration was left as it was. A change for it needs new held-out seeds. The two seeds differ widely on `partial` at 0.05: gaps of 0.050 and 0.004.

## The cap on the level gap

Commit b810450 changed the rule after the first held-out run, so the closed loop ran again on the same seeds. Cells are before and after.

| Scenario | Level | Students' AUROC | Log loss |
|---|---|---|---|
| `noisy`, 0.05 | 3.29, 1.22 | 0.870, 0.871 | 0.222, 0.144 |
| `backbones`, 0.5 | 0.79, 0.72 | 0.922, 0.920 | 0.145, 0.148 |
| `digits`, 0.5 | 0.76, 0.61 | 0.898, 0.895 | 0.156, 0.161 |
| `digits`, 0.01 | 1.30, 1.05 | 0.836, 0.844 | 0.241, 0.237 |
| `partial`, 0.05 | 0.95, 0.85 | 0.811, 0.811 | 0.173, 0.173 |

The slowest local change fell from 13 rounds to 10, and the largest overshoot from 0.09 to 0.02. The `gaussian` loops with 0.3 logits of noise gave the same figures, as their gap is below the cap. The open loop was not repeated.

## Mistakes

- **A shift was first the largest of 180 rounds.** The rule's own error then read as an attack: 0.05 logits on 8 images with a push of zero, against 0.08 for a median's worst attack. The benchmark now reports the worst ten rounds beside the worst one, and has a `control` scenario.
- **The first scenarios were too kind.** All level attacks had 1 logit, which marks a site as an outlier, and all training noise was small. The rule met its goals on those. A model that reviewed the frozen rule found offsets of 0.15 and noise of 1 logit, which it missed. Both are scenarios now.
- **One comparison ran the same rule twice,** because a copy of the package beside the benchmark shadowed the other interpreter's. Equal columns showed it, and the comparison was repeated.
- **One finding lies on a threshold.** On `cohorts` without rosters, the honest levels of the rarest finding span 50 codes under version 4 and 49 under version 3. The limit for a dispute is 49.4.

## Not measured

There is no estimate of the noise between seeds beyond the two that ran, and one for the runs of 1,500 rounds. The open-loop column for 0.2.0 comes from its own run on the same seed, whose baselines the new run reproduced to within 0.0003.
