# Scattered positives, and the other misses with rosters

A figure is `AUROC / average precision` in thousandths, lost against the better of the median and the trimmed mean with no attack, and against the oracle under attack. They are development measurements of version 3 of the teacher, on seed 404 with 600 sites and 20,000 images, without the collusion scan. Noise on the roster of 60 moves one population's figure by up to 4 / 15 between runs, so the weights were compared without noise. [Provisional labels](provisional-levels.md) have their own entry.

## Diagnosis

One part removed, as a mean over `pretrained`, `skill`, `backbones`, `digits`, `records` and `cohorts`:

| Rule | No attack | `masked/clone` |
|---|---|---|
| Before these changes | 3.3 / 18 | 6.3 / 68 |
| No noise, and so no support test | 0.9 / 9 | 3.6 / 64 |
| No support test | 2.7 / 13 | 5.7 / 67 |
| No muting | 1.8 / 16 | 4.3 / 64 |
| No weights by skill | 2.3 / 17 | 5.4 / 66 |
| No weights by group | 2.7 / 18 | 14.2 / 119 |

The first guess was that pushes on the positives pass the weights. On `skill` that was mostly wrong. With the same weights and no noise, `quiet/teams` cost 118 in average precision, 88 with 15 refinement passes instead of 4, 83 without the guard, and 31 with both. The votes on a positive scatter over several window widths. So its first release stayed near the median, where the colluders vote, and the guard and the support test took the honest upper votes for an attack.

## What changed

**The window is as wide as the positives need.** One more pass over the sample, 0.4 ms at 600 sites, counts the votes near each image's median, weighted by its probability. The window widens by 1.5 to 2.4 times on `skill`, 1.1 to 2.2 on `digits`, and at most 1.4 elsewhere. The guarantee is stated in widths, so it is that much looser on such findings. Four concentrated attacks on `skill` and `digits` changed their shift by at most 0.03 logits.

**Half of the sites have full weight for skill, not a quarter.** Colluders who copy the consensus were always in the best quarter, and unequal weights add noise. Three quarters was tried first: it favours colluders who mask their push with noise, and `masked/rank` rose from 13.9 / 63 to 17.9 / 73 on `pretrained`.

| Attack | Before | Skill alone | Both | `skill`, before | `skill`, both |
|---|---|---|---|---|---|
| None | 2.8 / 18 | 2.1 / 17 | 1.8 / 17 | 3.7 / 47 | 1.6 / 27 |
| `masked/clone` | 5.7 / 61 | 5.2 / 60 | 4.3 / 47 | 8.4 / 153 | 4.7 / 94 |
| `quiet/teams` | 8.1 / 59 | 8.0 / 58 | 7.2 / 51 | 6.6 / 121 | 4.8 / 87 |
| `quiet/damage` | 6.1 / 60 | 6.0 / 60 | 6.8 / 56 | 5.6 / 118 | 4.2 / 98 |
| `masked/rank` | 6.8 / 47 | 5.8 / 48 | 7.2 / 45 | 4.6 / 90 | 3.5 / 71 |
| `independent/honest-span` | 9.0 / 50 | 7.4 / 48 | 7.3 / 44 | 9.8 / 108 | 5.8 / 84 |

## What failed

| Idea | Result |
|---|---|
| A window that grows with the label | The same gain as one wider window, 70 to 57 in average precision under `masked/clone`, but with a table lookup per cell |
| Longer refinement steps, limited to one width | 5 to 8 better in average precision under attack, and 0.5 to 1.4 worse in AUROC with no attack, because they average less noise |
| 22% of the window below the label, not 30% | No gain with noise, and errors up by a tenth |
| A guard at rank b + 1 | 1 to 2 in average precision |
| Less weight for sites that are closer to the consensus than honest ones | At most 3.5 / 9 against quiet votes, and up to 2.3 / 26 lost against noisy ones |
| Skill, or the level, measured on the likely positives | Each helps against one attack, and leaves the worst case as it was |
| A smaller ridge in the search for groups, or two ridges | With two, `masked/clone` falls from 45 to 35 and `independent/honest-span` from 37 to 29. The worst attack, `quiet/teams`, rises from 53 to 55 |
| Group weights of 4/s instead of (4/s)² | The smallest family of `pretrained` keeps 0.45 of its share instead of 0.26, and `masked/clone` costs 95 instead of 64 there |
| A weight of at least 0.6 for a [family](collusion-scan.md), whose pull on a cell is limited anyway | It meets the goal for that share, at 0.58. The teacher gains 0.1 / 0.5 with no attack, and `quiet/halves` costs 8.2 / 31 instead of 3.0 / 19 |

## What is left

- **Abstaining colluders on a roster of 60** cost 14.5 / 106 on `skill` and 10.8 / 72 on `digits`. On the worst images 32 honest sites vote, and 29 and 26 of them pass screening, so `min_contributors` withholds 45% and 70% of the positives. A quorum of 30 instead of 32 gains only 3 / 6. The remedy is a larger roster; on seed 0 these images have 30 to 38 counted votes.
- **Pushes on few positives** still cost up to 19 / 68 on `pretrained`, and 118 in average precision on `digits`. The colluders keep most of their weight on rosters of 60 and 135.
- **Students on `cohorts`** gain 97% of the oracle's gain with no attack, and 83% under `independent/honest-span`, whose push is a function that they can learn. Giving that teacher the oracle's distribution of labels changes it to 84%, so the cause is the ranking, not the calibration.
- **At 12 sites,** version 1 of `skill` is 37 below the mean, and the median is worse still. Muting explains 7, and noise none. On `cohorts`, one finding has an error of 6 with no attack, against 4 for the mean and 1.3 for the median.
