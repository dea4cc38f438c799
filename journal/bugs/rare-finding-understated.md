# Sites with different models understate a rare finding

## How it showed

The models that reviewed version 4 of the rule measured it. Calibrated sites that each see a part of the features give labels of 0.5 to 0.9 times the prevalence.

## Cause

Averaging logits cancels the sites' deviations, which lowers the mean probability. That is right for noise, and wrong for partial knowledge. [One round cannot tell them apart](../lock-in.md#the-lift-of-the-level).

## Failed attempt

A prototype stored each site's deviations on the sample. It raised the level by the gap to the sites' mean probability, times the share of the deviations that persisted from the previous round, and by at most 0.5 logits. These are mean labels over the prevalence, for 100 sites. The closed loops had 100 rounds, e = 0.05 and seed 607.

| Sites | Current rule | Prototype |
|---|---|---|
| Fixed models with a third of the features | 0.70 | 0.96 |
| `partial` | 0.73 | 0.89 |
| `noisy`, with new noise in every round | 1.01 | 1.02 |
| `gaussian`, with new noise every 24 rounds | 1.12 | 1.86 |
| `noisy`, with new noise every 24 rounds | 1.12 | 3.68 |

It works for its target, but sites that retrain daily keep their noise for a day, and the teacher then drifts upward. That breaks the promise that it keeps its level, so the prototype was not kept. Any longer memory fails likewise for sites that retrain less often.

## Test

`test_calibrated_sites_with_different_features_give_labels_at_the_prevalence` and the test after it, in `tests/aggregation/test_accuracy_limits.py`, are expected failures.
