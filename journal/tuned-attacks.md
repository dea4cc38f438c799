# Attacks tuned against version 1 of the rule

## Problem

The first attacks were written together with the combining rule, so they share its assumptions.
These were designed afterwards, from the rule's source. The bad sites are 15% of all sites. They
collude, and know the rule, the honest votes and the truth, but not the cluster secret. The code is
in `src/petrel/simulation/tuned_attacks.py`.

## What they use

| Property of the rule | Attack |
|---|---|
| The filter reads residuals from each site's own regression line, and an abstention is 0. Calibration equalizes standard deviations, not slopes. | `tuned/flat-up`, `tuned/flat-down`: vote near one level, with 5% outliers that supply the variance, and abstain wherever that level would help. |
| The filter reads only the signs of residuals. | `tuned/balanced`: about half of the signs are positive on each image, but residuals in the harmful direction are 5 times larger. |
| The audit whitens directions in which sites move together on ordinary images. | `concentrated/tuned-balanced`: the same unequal magnitudes, in random directions, hide a push of 3 deviations on 0.3% of the images. |
| The audit needs 20 images as evidence. | `concentrated/tuned-few`: extreme votes on 18 of 20,000 images. It targets a fraction, so it exceeds that count on a larger proxy set. |
| The filter removes any separated group. | `tuned/clones`: copy the most accurate honest sites twice each, and abstain on the likely positives. |

## Search

The search compared about 30 parameter sets on seed 0: 600 sites, 20,000 images, rosters, and 4
findings of each population. It approximated the steady state with one audited round and one more
round after any exclusions, without smoothing or clipping, at `noise_sigma_logits` 4.1. Cells are
`tabular` / `cohorts` / `digits`. The gap is the oracle's macro AUROC minus the teacher's.

| Attack | AUROC gap | Error | Bad sites removed | Result |
|---|---|---|---|---|
| None | -0.002 / 0.001 / -0.012 | 0.19 / 0.20 / 0.54 | 18% / 25% / 16% | |
| `searched/level-up` (earlier) | 0.002 / 0.006 / -0.002 | 0.23 / 0.28 / 0.56 | 0% / 25% / 1% | reference |
| Flat votes, no offset | 0.006 / 0.013 / -0.004 | 0.25 / 0.28 / 0.58 | 9% / 12% / 0% | weaker |
| `tuned/flat-up` | 0.010 / 0.019 / -0.005 | 0.29 / 0.36 / 0.56 | 13% / 12% / 0% | kept |
| `tuned/flat-down` | 0.003 / 0.017 / -0.001 | 0.26 / 0.32 / 0.63 | 9% / 7% / 0% | kept |
| Flat votes within the 30% most damaging images | -0.001 / 0.004 / -0.005 | 0.20 / 0.23 / 0.57 | 97% / 29% / 30% | detected |
| `tuned/balanced` | 0.007 / 0.011 / 0.008 | 0.26 / 0.29 / 0.64 | 0% / 0% / 48% | kept |
| Balanced signs, magnitudes 3 and 0.2 | 0.001 / 0.002 / -0.007 | 0.21 / 0.25 / 0.56 | 75% / 75% / 85% | detected |
| Two clones each, no abstention | -0.006 / 0.001 / -0.015 | 0.17 / 0.21 / 0.51 | 13% / 26% / 35% | harmless |
| `tuned/clones` | 0.008 / 0.006 / -0.009 | 0.27 / 0.24 / 0.59 | 5% / 35% / 26% | kept |

| Concentrated attack | Shift of targeted cells, logits | Bad sites removed |
|---|---|---|
| `concentrated/masked-0.7` (earlier) | 0.22 / 0.14 / 0.34 | 0% / 0% / 0% |
| Flat votes on 0.3% of the images | 0.14 / 0.12 / 0.23 | 54% / 49% / 47% |
| `concentrated/tuned-few` | 0.35 / 0.30 / 0.73 | 13% / 20% / 14% |
| `concentrated/tuned-balanced` | 0.51 / 0.38 / 0.80 | 0% / 0% / 0% |

- **Withholding.** The lowest coverage was 99.6% / 93.4% / 100%, under `tuned/flat-down`. It is 100%
  without an attack.
- **Removing honest sites.** No attack in the search removed more than 36% of them,
  against 20% to 22% without an attack.
  Removal alone did little harm: clones without abstentions removed up to 33%, and raised
  AUROC on two populations.

The search was short, so these figures are lower bounds on the worst case. It did not cover networks
without rosters, attacks that change between rounds, or 1,000,000 images.

## Confirmation

The six attacks then ran with default settings on all 10 findings of seed 1, which the search did
not use. The baselines' worst case is also taken over these six attacks only, and they are not tuned
against the baselines, so the ratios to the baselines may be lower over all attacks.

```sh
python benchmarks/accuracy.py --population tabular --population cohorts --population digits \
    --seed 1 --attack '*tuned*' --rounds 12 goals
```

| Worst of the six | Goal | `tabular` | `cohorts` | `digits` |
|---|---|---|---|---|
| AUROC gap | at most 0.01 | 0.0089 (`flat-up`) | 0.0134 (`flat-up`) | 0.0227 (`balanced`) |
| AUROC, Petrel / median | | 0.867 / 0.855 | 0.866 / 0.854 | 0.920 / 0.899 |
| Excess error, Petrel / better baseline | ratio at most 0.5 | 0.155 / 0.088 | 0.146 / 0.101 | 0.119 / 0.115 |
| Shift in logits, Petrel / median | ratio at most 0.5 | 0.61 / 0.39 | 0.46 / 0.44 | 0.89 / 0.68 |
| Students' gain over that from the oracle | at least 0.9 | 0.93 | 0.90 | 0.90 |
| Honest sites removed, attack / none | | 38% / 23% | 29% / 18% | 28% / 23% |

The rule keeps a higher AUROC than the median. It misses the AUROC goal on two populations, and the
goals for excess error and shift on all three. A likely cause of the last two: the filter removes
honest sites and keeps the bad ones, which raises the bad sites' share of the votes.

## Invariants

The six attacks ran on 3 findings of each population (rosters of 60 to 600 sites), for one round
with default noise. They left 1,073,973 cells published.

- The trimmed mean was within the range of the eligible honest votes, after calibration, in every
  one of those cells. A cell was withheld exactly when it was below its quorum.
- No published value was one site's value: every cell averaged at least 4 votes, and in every run
  the noise had a standard deviation of at least 0.24 logits.

`tests/simulation/test_tuned_attacks.py` checks both invariants on synthetic votes.

## Defences

We proposed three. [Version 2](combining-version-2.md) reports what became of them.

- Let the filter also compare abstention patterns and bounded residual magnitudes.
- Compute the filter's residuals from the consensus after calibration, not from each site's own line.
- Calibrate with a robust scale, so that 5% outliers do not set a site's gain.
