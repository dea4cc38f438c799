# Version 4 of the combining rule

This page ends at commit b810450. [Later changes](lock-in.md) replaced its lift of the level and closed most of its gap with partial features.

Figures are development measurements with 200 sites, on seeds 0 to 3 and without the collusion scan, unless they say otherwise. [The accuracy page](../docs/accuracy.md) has those on held-out seeds. *Level* is the mean label over the prevalence, *scale* is the deviation of the logits over the true one, and e is the private labels' share of a site's loss. Open-loop gaps are `AUROC / average precision` below the oracle, in thousandths, as a mean over six populations of 600 sites; differences below 1 / 3 are noise.

## The problem

Version 3 was tuned on a few rounds of fixed models. In use, sites distill from every version, so a bias b of one round moves the teacher by b / e. Prototype measurements of version 3 in that loop, with honest sites:

| Case | Version 3 | Median or trimmed mean |
|---|---|---|
| Level after 200 rounds, e = 0.05 | 5.4 | 1.0 to 1.2 |
| AUROC if each site sees 18 of 24 features | 0.72 | 0.86 |
| Share of what new sites know, after 100 rounds | 0.40 | 0.93 |
| Rounds to follow a change on 0.1% of the images | 17 to 35 | 1 |
| Move after all sites move by 3 logits | 3.9 | 3 |

Three parts compounded: the asymmetric window, the sharpening, and the weights for agreeing with the consensus. To keep the level within 10% at e = 0.05, the remaining bias must be under 0.005 logits, which is a fourteenth of a code.

## Two designs

**Remove the amplifiers, and cancel the rest.** The rule combines the sample without noise, regresses each site's raw logits on the result, and maps all votes so that the result has the typical site's intercept and slope. The typical site is a biweight mean, on which an outlier has no influence. That is what stops a level attack: a site's level is measured on thousands of images, so an offset of 1 logit is over 10 deviations.

**Anchor them.** Each finding stores a level and a scale, which move only to stay within a band around the sites'. A prototype did that on top of version 3: level 1.05, but 0.71 after a real change of prevalence, and AUROC 0.75 with partial features. [A second one](experiments/anchored_alignment.py) sits on top of version 4, and so compares only the anchor.

| Case | Stateless | Anchored | Median |
|---|---|---|---|
| Level, honest; under a level attack | 1.00; 1.01 | 0.91; 0.91 | 1.03; 5.98 |
| Level after a change of prevalence | 1.00 | 0.91 | 1.00 |
| Newcomers: slope of their cue; level | 0.72; 0.96 | 0.66; 0.74 | 0.75; 0.98 |
| Partial features, e = 0.1: AUROC; log loss | 0.866; 0.168 | 0.863; **0.158** | 0.871; 0.172 |
| The same, e = 0.05, seed 0 of the benchmark: AUROC | 0.845 | 0.686 | |
| Real backbones, e = 0.05: AUROC; log loss | 0.897; 0.169 | 0.892; **0.151** | 0.900; 0.169 |

The stateless design won. An anchor keeps version 1's errors, cannot recover from a drift by itself, and needs its state in backups, retractions and proxy-set changes. Its real merit is the log loss: sites with different features reproduce only a part of the teacher, so its scale shrinks under every stateless rule. But holding the scale turns the loop into a power iteration, which converges on the features that most sites share.

A teacher that version 3 had taken to a level of 5.5 is below 1.5 after 51 rounds of version 4, and below 1.1 after 93, at e = 0.05. One that had lost its ranking on partial features goes from an AUROC of 0.78 to 0.86 in 70 rounds.

## Each part's gain in the closed loop

The final rule with one part removed, at e = 0.05 unless stated.

| Removed | Measure | With | Without |
|---|---|---|---|
| The alignment | Level: honest; under attack; partial features at e = 0.1 | 1.00; 1.01; 1.00 | 1.09; 1.60; 0.75 |
| Its rejection of outliers | Level under attack | 1.01 | 11.7 |
| Its correction for the teacher's noise, which raises the mean probability | Level | 1.00 | 1.14 |
| Its correction for the deadband's half unit | Level | 1.00 | 1.09 |
| Its correction for 4-bit rounding | Level; scale | 1.00; 0.86 | 0.92; 0.85 |
| The level gap that counts before convergence | Level, partial features at e = 0.1 | 1.00 | 0.82 |
| The level gap on which the sites agree | Level, three synthetic backbones at e = 0.01 | 0.41 | 0.29 |
| The symmetric window after convergence | Level | 1.00 | 1.45 |
| The end of sharpening at a correlation of 0.85 | Scale, where the median's is 0.86 | 0.86 | 1.19 |
| All sharpening | Log loss; students' AUROC, partial features | 0.168; 0.788 | 0.175; 0.771 |
| The high gain after convergence | Newcomers' slope; changed cells | 0.72; 46% | 0.58; 19% |
| Its limit by the teacher's scale | AUROC, partial features | 0.866 | 0.856 |
| Its limit by the sites' scatter | Error in logits, sites that deviate by 0.1 | 0.073 | 0.098 |
| Strides below 3 | Error of converged sites; slope of quiet newcomers | 0.069; 0.57 | 0.082; 0.53 |
| A base gain of 0.4, not 0.25 | Slope of quiet newcomers | 0.57 | 0.54 |

## Each part's gain in the open loop

*Error* is the KL divergence, where publishing the prevalence scores 1.

| Rule | No attack | Error | `quiet/teams` | `masked/rank` | Its error |
|---|---|---|---|---|---|
| Version 3 | -4.4 / 1 | 0.33 | 2.0 / 20 | 1.1 / 15 | 0.41 |
| **Version 4** | -4.5 / 5 | 0.35 | 1.4 / 19 | 1.8 / 19 | 0.38 |
| No alignment | -3.4 / 4 | 0.35 | 0.6 / 20 | 1.7 / 18 | 0.41 |
| No sharpening | -4.5 / 6 | 0.41 | 0.6 / 23 | 2.2 / 22 | 0.44 |
| A symmetric window | -3.9 / 9 | 0.36 | 3.1 / 28 | 2.6 / 29 | 0.39 |
| No widening for scattered positives | -3.5 / 7 | 0.36 | 1.2 / 24 | 2.4 / 21 | 0.39 |
| No weights by group | -4.0 / 5 | 0.35 | 4.9 / 32 | 2.7 / 22 | 0.39 |
| Equal scales | -3.8 / 3 | 0.35 | 0.3 / 18 | 1.7 / 20 | 0.38 |

Keeping each site's scale shows no gain here. It stays for its gain on calibrated sites of unequal skill, which [version 3](combining-version-3.md#why-the-prototype-trailed) measured and this run did not repeat.

**Weights by skill were deleted, at a cost.** They were worth 2 / 9 at 100 sites and 5 / 10 at 40 under `masked/rank`. But a site that lacks the teacher's strongest feature correlates less with it, loses weight, and so strengthens that feature.

| Weights by skill | Partial features, e = 0.05: AUROC |
|---|---|
| None | 0.859 |
| Full weight from a correlation of 0.8 | 0.809 |
| Full weight from 0.6 | 0.860 on seeds 0 and 1, but 0.818 on seeds 2 and 3 |
| Only until the sites converge | 0.857; but 0.782 against 0.850 if their training noise is 0.7 logits |

## The step

Distilling sites differ from the teacher by only e times what they know, so the teacher learns at e times the gain. That signal is below one round's sampling noise: a prototype's autocorrelation test found nothing, and its step that was triggered by drift was triggered by attackers too. Its longer step after enrolments needed state, and ignored sites that merely gain data.

So the gain is as high as its noise allows, whatever the votes do. The price is the patch. Converged sites with a training noise of 0.3 logits change 45% of the cells in each round, and the teacher's AUROC is 0.001 below the median's. The load generator's distilling sites deviate by 1 logit, and their patch fell from 3.15 to 2.7 MB. Faulty sites cannot cause a move of the finding or a cell's outlier step. By scattering their votes they can lengthen the longest move of a round by up to 55%.

Porting the guarantee's tests to 4-bit votes and to the new steps found two violations. A step above 2.3 carried a noiseless label past two widths. With deceived weights, a step of 2.4 left up to 7.6% of the cells at their quorum beyond four widths, because a small total weight magnifies the noise. Each cell now limits its own step, which leaves under 0.1%.

## Abstentions

A prototype lowered a cell's quorum to twice the *likely* number of faulty sites. That halved the gap where honest sites abstain, but gave up the guarantee, and colluders flipped 5% of such cells. The cell's quorum is now 2b + b/6, which the guard needs against the noise. Where up to 60% of the sites abstain by cohort, the gap fell from 92 / 213 to 84 / 194.

On the sparse populations without abstentions it fell only from 20.9 / 56 to 20.2 / 54, and the goal was 17; on held-out seeds it rose from 22 to 24. A prototype attributed half of that gap to the estimator, since a minority that recognizes a positive looks like colluders. A base gain of 0.5 or 1 changed nothing beyond the noise. A window with 25% below the label gained 1.3, and strengthens attacks.

## The limit on the level gap

The tables above are from b35e108, where up to 0.25 logits of the gap counted in every round. A model that did not write the rule then found that honest sites with a fresh noise of 1 logit drift to a level of 3.4: equally noisy sites agree on their gap too. Every remedy moves some error to sites with different features.

| Level after 100 rounds, e = 0.05 unless stated | Up to 0.25 | A smaller share | Up to 0.035 | Up to 0.02 |
|---|---|---|---|---|
| Training noise of 0.8; 1.2 logits | 1.37; 3.2 | 0.94; 1.41 | 1.28; 1.33 | 1.08; 1.13 |
| Real backbones, rare findings; the same at e = 0.01 | 0.81; 0.75 | 0.55; 0.42 | 0.75; 0.59 | 0.66; 0.50 |
| The same at e = 0.5, where the median has 0.48 | 0.67 | 0.62 | 0.49 | 0.48 |

The limit is now 0.015 after a finding's first release, because only a limit bounds the drift for any noise. A noise of 1 logit gives 1.1 to 1.2, beside the median's 1.06 to 1.14. Partial features fall from 1.04 to 0.88. A larger limit while the labels' variance falls gained 0.04 there, and cost 0.09 with noise. Telling the two cases apart needs to know whether a site's deviation persists between rounds, which is stored state.

## Privacy

The passes and their sensitivities are unchanged, and so is epsilon. The readers of a missed upload reach an R² of 0.05, 0.03 and 0.08 at 40, 200 and 600 sites, against 0.07, 0.03 and 0.00 under version 3; the last standard error is 0.06. The worst single site at 600 rose from 0.25 to 0.7, because [a family's limit switches on and off](limits-of-the-rule.md#the-worst-site-of-600). On synthetic converged sites, where the gain is highest, a regression on the features reaches 0.07, 0.05 and 0.02, over 16 seeds each.

## What failed

| Idea | Result |
|---|---|
| Matching the sites' mean probability | It is the neutral level for sites that see different features, but noisy sites have a higher mean probability than their consensus: the plain mean's level is 2.0. One round cannot tell the two apart, so a share of the gap counts |
| Counting that share without a limit | Overconfident sites made a rare finding of 100 sites worse than no teacher: an error of 1.11, against 0.84 for version 3 |
| Telling the two apart by the sites' slope on the teacher | Rejected by reasoning: at a fixed point that slope is 1 in both cases |
| Sharpening up to a correlation of 0.94 | The power iteration again: AUROC 0.815 with partial features, against 0.853 at 0.9 |
| Blaming the deadband for a low level of quiet sites | A wrong guess. No deadband left the level at 0.83 and changed half as many cells again. The cause was a bias of -0.007 logits in 4-bit rounding, about the same for five shapes of scores |
| Feeding the deadband's offset back into the pull | Newcomers 0.82 instead of 0.86 |
| Measuring the move and the deviation on all sampled images | Images without votes have arbitrary centers, which tripled the step |

## What is left

- **AUROC with partial features** is 0.003 below the better baseline at e = 0.5, and 0.009 below at e = 0.05; it falls further at e = 0.01. The baselines keep their ranking by letting the logits' deviation fall to 0.2, which noise and 8-bit codes cannot resolve, and their log loss is worse. On held-out seeds the gap at e = 0.05 was 0.027, so the development seeds understated it. Without any sharpening it is still 0.005 on those, and the log loss is worse than the median's.
- **A quiet level attack** stays inside the biweight's range. A model that did not write the rule took the level to 0.68 and 1.56 with offsets of about 0.15 logits; the median's worst is 0.42 and 6. It found no error in the privacy bounds, and at most 0.3% of the attacked cells beyond four widths.
- **Calibration causes the gap with partial features.** On a held-out seed the AUROC is 0.817, and 0.864 without calibration, against the median's 0.867. Calibration holds the logits' deviation at 0.5 where it would fall to 0.23, and the log loss is 0.006 to 0.008 worse without it.
- **Different backbones** take a rare finding's level to 0.4 to 0.7, about as a median does.
- **Sites that memorize the labels** accumulate the noise of a high gain, which costs 0.004 in AUROC.
- **A patient attack on 8 images** escapes the scan, and moves them 1.7 times as far as it moves a median, because 4-bit rounding widens the window. Among sites that deviate by 0.05 logits, the ratio is 4: a shift of 0.06 logits against 0.015, and on one seed 0.15.
- **One honest provisional finding was disputed** on a held-out seed. Its range of levels was 50 codes, and the limit is 49.
- **The code grew** by about 350 lines, and its CPU time by about a tenth, or 0.4 core-seconds per round of 600 sites. Nearly every older step still showed a gain.
