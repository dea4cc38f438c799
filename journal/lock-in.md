# Why the teacher narrowed to one feature

[Version 4](combining-version-4.md) of the rule removed the drift of the level. But with different models and a small private share e, its ranking was still far below a median's: by 0.026 AUROC at e = 0.05, and by 0.16 on one seed at e = 0.01. This page is about the changes that followed, before version 4 was released.

Figures are development measurements with 200 sites and no collusion scan, as means over seeds 0 and 500 after 80 or 200 rounds. [The accuracy page](../docs/accuracy.md) has held-out seeds. `partial` sites see 18 of 24 features, and `nearly-full` sites 22. *Quiet* sites have 0.1 logits of training noise instead of 0.3. Differences below 0.001 AUROC are noise at e = 0.05, and below 0.005 at e = 0.01.

## The cause

A site keeps only the part of the teacher that its features can express. If a share D of the sites has a feature, one round multiplies that feature by about D(1 - e), and the private labels add a little. The teacher flattens, but evenly, so it keeps its ranking.

Anything that takes the factor of one feature near 1 breaks that balance. The feature then grows, the sites that lack it stand out further, and the rule trusts them still less.

Our first guess was that calibration alone did this, because turning it off had closed the gap on one seed. Without sharpening, quiet sites still lost 0.04. There were four amplifiers, and each partly hid the others.

| Amplifier | Remedy | Sites | AUROC with it | Without the remedy | Median |
|---|---|---|---|---|---|
| A flat teacher correlates less with noisy sites, so it was sharpened more | Sharpening ends when the votes deviate by under 0.5 logits | `partial`, e = 0.01 | 0.826 | 0.737 | 0.820 |
| The sites that lack the strongest feature lost weight as a group | A converged group keeps the influence that it has on a median | Quiet `partial` | 0.859 | 0.829 | 0.862 |
| If they were under 15% of the sites, they were also limited as a family | Converged families are not limited | Quiet `nearly-full` | 0.867 | 0.857 | 0.866 |
| The alignment took the modal site's slope, and that site has the feature | A trimmed mean of the slopes | Quiet `partial` | 0.859 | 0.854 | 0.862 |

An honest minority that lacks a feature cannot be told from colluders who erase it. So whatever influence the first keeps, the second gets too. The floor on the weights takes an attack that tilts all labels from 0.63 to 0.89 of a median's worst shift. We gave that up because learning ranks above halving an attack.

The floor is the votes' deviation without their rounding error, over that with it. Rounding widens the window, so a fixed floor would give a group several times a median's influence among precise sites.

## The lift of the level

Version 4 added up to 0.015 logits in each round for the gap between the sites' mean probability and that of their consensus. At e = 0.01 that is 1.5 logits at rest. Runs of 200 rounds hid it, because a low gain needs longer to get there. We saw it only when an experiment without noise raised the gain to 1.

| `partial`, e = 0.01, after 600 rounds | Level | AUROC |
|---|---|---|
| With the lift | 2.64 | 0.656 |
| Without it | 1.04 | 0.806 |
| Median | 1.06 | 0.793 |

Now only a first release is lifted, by the whole gap up to 0.25 logits. That takes version 1's Brier score on `digits` from 0.95 to 0.91 of the median's. The benchmark has three more runs of 1,500 rounds.

The cost is that different backbones keep a low level, as they do under a median. We looked again for a statistic that separates a real gap from training noise, and found none:

| Rare finding on `backbones`, round 15 | Gap | Expected from the deviation alone | Correlation | Spread of the sites' gaps |
|---|---|---|---|---|
| e = 0.5, where the gap is real | 0.50 | 0.51 | 0.69 | 0.39 |
| e = 0.05 with 1 logit of noise, where counting it diverges | 0.52 | 0.51 | 0.67 | 0.28 |

Two designs with state were rejected by reasoning. Holding the parent's level while it lies within the gap would ignore a falling prevalence. Testing whether a site's deviation persists between rounds would mistake a site that retrains daily for one that knows something else, as [a later prototype](bugs/rare-finding-understated.md) confirmed.

Without the lift, a flat teacher's level rested near 0.6. The correction for 4-bit rounding had been proportional to the scale, but the measured bias is -0.004 to -0.010 logits for every deviation from 0.2 to 2.2. Ties at the boundaries of 8-bit codes cause it. With a constant correction, the level on `partial` at e = 0.01 rose from 0.71 to 0.80 in 200 rounds.

## The gain

Noise accumulates with the square root of the gain, so the gain now follows the square of the teacher's scale over the noise. On `partial` at e = 0.5, the labels' error fell from 0.14 to 0.12 logits, and the AUROC rose by 0.001 on both seeds.

A flat teacher would then get almost no gain, and stay for hundreds of rounds in the dip between losing version 1's features and learning them again. A minimum of 0.2 instead of 1/16 raises the level on `partial` from 0.79 to 0.88 after 200 rounds. It costs 0.001 AUROC at e = 0.05 and 0.01 at e = 0.01, where the rule is above the median either way.

## After the review

[A review](review-of-converged-rule.md) of these changes led to three more. The slopes are trimmed by the fault budget, because absences let faulty sites through a share of 15%. Narrow scores are stretched at a first release, and later only while they have under half of the parent's deviation; an absolute threshold had been a cliff. And the minimum gain applies only as far as one step's noise stays below 0.09 of the scale: on a very weak finding of 34 sites it had lowered the labels' correlation with the truth from 0.88 to 0.86, and raised false alerts of drift.

The review also hid a push from the scan behind a shared error, and got up to 1.55 times a median's shift, now that converged families are not limited. A floor of 0.65 times as much would hold that to 1.04, for up to 0.005 AUROC with honest sites. We kept the floor, since the honest loss is certain.

## What failed

| Idea | Result |
|---|---|
| No sharpening at all | The same closed loop, but the open loop's error on `skill` rose from 0.43 to 0.65, and on `backbones` from 0.35 to 0.44 |
| Equal scales for all sites | 0.002 better with quiet `partial` sites, but 0.01 to 0.03 worse in average precision under several open-loop attacks on `skill` and `digits`. So each site still keeps its scale |
| No alignment of the slope | The gain from new sites fell from 0.99 to 0.95 of the trimmed mean's |
| A window of 1.25 deviations after convergence | Closer to a median, but the limit on a step then caps the gain, and new sites reached 0.88 |
| A stride below 0.12 of the scale | Under 0.001 AUROC, for a patch of 3.8 MB instead of 2.7. At 0.16 it changed nothing |
| An offset that gives the level a gain of 1 | The level on `partial` at e = 0.05 reached 0.93 instead of 0.76 in 80 rounds. But the offset had a bias of its own: on `digits` at e = 0.01, the level was 1.24 and the AUROC 0.02 lower |
| A floor on the weights that fades out up to 0.8 logits | No gain in the closed loop, and it nearly doubled one open-loop attack |

## Changed tests

The quick loop's limits are tighter: 0.006 AUROC instead of 0.015, the goal's 0.002 for the students instead of 0.01, and 0.001 in log loss instead of 0.003. Two limits are looser. Faulty sites may lengthen the longest move by 70% instead of 60%, of which 50% is a window of 6 codes instead of 4. A resting teacher may change 16% of its labels in round 5 instead of 10%, because it is losing its first lift then; in round 10, the share rose from 12% to 14%.
