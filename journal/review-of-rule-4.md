# An independent review of version 4 of the rule

A model that wrote none of [the rule](combining-version-4.md) read its privacy derivation against the code, and simulated 15% faulty sites through `Aggregator`. No person has reviewed it. Unless stated otherwise, figures are of commit 39eb971, on the closed loop's `gaussian` population: 200 sites, a private share e of 0.05, a training noise of 0.3 logits, seed 0, and the mean of rounds 91 to 120. Attacks start in round 21. *Level* is the mean label over the prevalence. Most figures are single runs.

## The privacy derivation

The review found no error in the bounds.

| Claim | Why it holds in the code |
|---|---|
| One vote changes a sum by at most M = 32 W | Weights are at most 32, and a vote is clipped to the window, also at the ends of the code range |
| The group limit keeps that bound | Its slopes are 1, -1 and 0. Its size and its exemption for a majority read only weights and abstentions |
| The guard keeps it | One vote moves the sum and each limit by at most M, and a clamp is 1-Lipschitz in the largest of the three changes |
| Rounding keeps the sensitivity s | s is an integer, so values at most s apart round to values at most s apart |
| A version costs one pass, or ten | A first release discards pass 0. A tested cell's omitted bisection releases only noise, and a retest replaces the update |
| The alignment, the steps and the stride cost nothing | They read the sample, the ranges and the parent's noisy state on the sample |
| The outlier step is post-processing | It reads the released integer, the total weight and the vote count |
| The noise key covers the sums | The new parameters are in the serialized statistics. The cell's quorum follows from them, the settings, the budgets and the finding's quorum. Vote digests cover the shifted ranges |
| Rounding phases cost nothing | A phase depends only on the site's index, and the shifted range only on the range images |
| The ledger survives a jump of the version number | The analysis and the ledger both take the precision from the parent's version plus 1. A lost history is charged by its estimated rounds, not by the numbers that it skips |

A restore estimates the loss of unseen versions with the backup's settings. If the noise was lowered after the backup, and no witness records it, that estimate is too low. That has [since been fixed](high-water-marks.md#the-privacy-loss-of-unseen-versions).

A missed upload among 40 sites gave an R² of 0.02 (standard error 0.01, worst site 0.19) on a new seed: `departure_leak.py --population cohorts --seed 77 --sites 40 --trials 16 --branches 1 --event "missed upload"`. Larger networks were not measured again.

## Honest sites with noisy training raised the level

The most serious finding needed no attacker. Every honest scenario had a training noise of 0.3 logits. With more, the sites agree on a gap between their mean probability and that of their consensus, the alignment counted up to 0.25 logits of it, and distillation multiplied that by 1 / e.

| Training noise, rounds 171 to 200 | Level | With a cap of 0.015 logits | Median |
|---|---|---|---|
| 0.6 | 1.22 | | 1.06 |
| 0.8, seed 1 | 1.69 | | 1.08 |
| 0.8, e = 0.01 | 2.38 | 1.31 | 1.26 |
| 1.0 | 3.43 | 1.20 | 1.14 |
| 1.0, seed 2, rounds 181 to 200 | 3.22 | 1.11 | 1.06 |

The first guess at the cause, the minimum share of the gap, was mostly wrong: without it the level was 2.56. A symmetric window gave 3.40, and counting no positive gap gave 0.96. The cap has a cost where the gap is real. With partial features the level fell from 1.04 to 0.88 at e = 0.05, and from 1.04 to 0.77 at e = 0.01, where the median has 0.92 and 0.96. The scenario is now `honest/noisy-0.05`.

Commit b810450 adopted the cap, and keeps 0.25 logits for a finding's first release. The choice reads only the parent's noisy state on the sample, so the privacy bounds are unchanged. On seed 3, in rounds 181 to 200 of that commit:

| Scenario | Level | Median |
|---|---|---|
| `honest/noisy-0.05` | 1.13 | 1.07 |
| `honest/gaussian-0.05` | 0.98 | |
| `honest/partial-0.05` | **0.71** | 0.87 |
| `level/small-up`; `level/small-down` | **1.38; 0.73** | |

So the drift is gone, and partial features now miss the goal for the level, by 0.06. With partial features at e = 0.01, the teacher's AUROC is 0.65 to 0.66 with either cap, where the median's is 0.82 (seed 0).

## Attacks

| Target | Attack | Petrel | The worst tried on a median |
|---|---|---|---|
| Level | None | 0.98 | 0.99 |
| | Add 0.15 logits, or subtract it (`level/small-*`) | **1.35; 0.74** | 4.4; 0.42 |
| | Upload the sites' mean plus 0.17, or minus 0.15 | **1.56; 0.68** | |
| | Add ±2 logits by image, and reverse it in each round | 1.27 | |
| | Add ±1 in that way, while 110 honest sites are absent | 1.96 | 16 |
| Deviation of the logits, 1.53 without an attack | Scale the sites' mean by 0.9; bend the scores by 0.3 | 1.16; 1.74 | 0.53; 2.1 |
| Prolong the amplifiers | Independent noise of 2 logits, if the honest sites have 0.5 | The window stays asymmetric; level 1.16 against 1.06 | |
| End the amplifiers | Copy the teacher, with partial features | AUROC 0.843 against 0.851 | No loss |
| A feature's slope, at a noise of 0.05 | Add 0.1 to 0.25 times the feature, with and without masking noise | 0.14 | 0.21 |
| 4 images | Add 3 logits | 0.08 logits | 0.07 |
| The same, at a noise of 0.05 | Seed 2, worst 10 rounds (`precise/4-targets`) | **0.15** | 0.016 |
| 40 images, at a noise of 0.05 | Add 0.6 logits; seed 2, worst 10 rounds (`precise/40-targets`) | **0.08** | 0.016 |
| 4 images, at a noise of 0.05, memorizing sites | Add 3 logits | **0.30** | 0.08 |

- **Small level attacks miss the goal of 0.9 to 1.1.** The biweight rejects the offset of 1 logit that the benchmark had, but not one within 3.5 deviations. The typical site is also chosen without the weights by group, so colluders with a weight of 1/32 still move it.
- **Among precise sites, attacks on few images beat the median 4 to 10 times.** The window cannot be narrower than the 4-bit rounding, and the scan skips such images.
- **The window grows by up to 60%** if faulty sites scatter their votes, so they can widen the guarantee's distance by as much.
- **No attack raised the step much.** It rose by at most 10% of its value in the closed loop. Alternating pushes on the 2% to 5% of the images on which honest sites split in halves did not count as a move; they cost the faulty sites their weight. The outlier step rose by up to 13%, and the stride changed by at most 1 code. How often a single cell takes the outlier step was not measured.
- **The fold was not exploited.** Limited sites shifted their targets by under 0.08 logits. No attack that combines honest and faulty groups in one limit was tried.

## The guarantee at the lighter quorum

Faulty sites voted honestly on the secret pool and pushed 2,700 other cells by 8 logits, with the scan off, so every weight was deceived. Honest sites abstained on those cells down to the quorum, or to slightly more. In some runs most of the remaining honest voters were a family with a lower weight. Networks had 100, 200 and 600 sites, and ran for 6 to 200 rounds.

| Noise | Attacked cells that were trusted beyond the stated distance |
|---|---|
| Nearly none | None beyond two widths |
| Default | At most 0.3% beyond four widths and 2 codes |

The 99% holds for each attacked cell, but not among those that become trusted. With 200 sites and exactly 65 votes, 10% to 20% of the cells passed the support test, and 0.7% to 1.5% of those were beyond the distance. Where the scan and the weights were on, 90 faulty votes among 195 shifted a label by at most 0.95 logits, and a median by 1.18.

That a published value is never one site's value was checked only by reading: a cell's quorum is never below `min_contributors`, and a vote that failed screening has no weight and is not counted.

## The failures of version 3

| Case | Result |
|---|---|
| Level after 200 rounds at e = 0.01 | 0.93 |
| Slope of the new sites' cue | 0.87, against 0.93 for the trimmed mean |
| Sites that never saw a finding | No dispute; level 1.10 |
| Converged sites | None limited; error 0.06 logits |
| 80 specialists | All 80 limited. AUROC on their images is 0.50 with the scan and 0.49 without, where the mean has 0.59 |
| Rounds to 90% of a local change | 3, 5 and 8 |
| All sites move by 1 or 3 logits | No overshoot |
