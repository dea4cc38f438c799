# A shared error of colluders tripled the mean label

## How it showed

A model that [reviewed the converged rule](../review-of-converged-rule.md#a-hidden-push-exceeds-a-medians-worst) found the attack. 15% of the sites push 40 images, and hide that from the scan behind a shared error of 0.3 times the push on all other images. Sites that memorize the teacher accumulate that error, and the mean label rose to 2.25 times the prevalence in the test.

## Cause

No family was limited among converged sites, and the floor on their weights gave the colluders the influence that they would have on a median.

## Fix

Among converged sites, a family is now limited if its weight by group would be under 1/8. The review had tried this, and rejected it because a small shared error evades it; it judged only the shift of the targets. But the level rises with the size of the shared error, and a large one cannot evade the limit. The threshold is the review's, and was not tuned.

The table has the mean label over the prevalence after 300 rounds of `memorized/hidden`, with 100 sites and seed 607.

| Push in logits | None | 0.5 | 1 | 1.5 | 2 | 3 |
|---|---|---|---|---|---|---|
| Before | 1.17 | 1.32 | 1.52 | | 2.25 | 3.01 |
| With the limit | 1.17 | 1.32 | 1.28 | 1.25 | 1.39 | 1.50 |

The review's other remedy, a floor of 0.65 times as much, gave 1.99 for a push of 2.

## Test

`test_hidden_push_moves_the_mean_label_by_at_most_half_of_the_prevalence` was an expected failure.

## Cost

The analysis of a converged finding now also searches for families. The level, the AUROC and the deviation of the labels were equal to three decimals on `honest/partial-quiet-0.05`, `honest/nearly-full-quiet-0.05`, `honest/half-0.05` and `converged` with 200 sites, and on `honest/memorizing-0.05` and `tilt/0.5` with 100. `backbones` and `digits` were not run.

A shared error of 0.15 logits still hides a push, and gives a level of 1.32. That is within the [limit of small offsets](../limits-of-the-rule.md).
