# An independent check of version 3

A model that did not write the rule read its code after it was frozen, and wrote attacks, a reader and this review. No person has reviewed any of it. The search took about 25 minutes and 30 variants, so stronger attacks and readers are likely.

The rule changed three times in response. Figures are for commit f35d24c, with 4-bit votes and default settings, unless a section names another.

## Defects

**Reference labels let colluders set trusted labels. Fixed.** Colluders who rank the images *better* than the honest sites make every honest residual oppose the labels. They then held 72% to 82% of the prior weight on three findings, and the calibration's medians used that weight. Voting at +3 logits, they moved the median trusted label from 0.14, 0.024 and 0.009 to about 0.95. Errors were 3 to 21, and 53% of the first finding's labels lay above every honest upload. The guard saw nothing, because it reads calibrated votes. Trusted findings now count sites in those medians, and the same errors are 0.42 to 0.68, against 0.41 to 0.67 with no attack. The attack is `independent/accurate-offset`.

**Noise breaks the stated distance at a bare quorum. Partly fixed.** A bisection pass has noise worth up to 4 votes, but its margin is only (n - 2b) / 2 votes. Nothing undoes a wrong turn at a long stride. Synthetic honest sites deviated by 0.5 logits, and the colluders added 9 logits on 1% of the images:

| Network | Honest + bad votes | Targets beyond the stated distance | Furthest from the honest range |
|---|---|---|---|
| 40 sites, before the quorum had a margin for noise | 10 + 6 | 4% | 4.9 logits |
| 40 sites | 13 + 6 | 0% | 1.3 |
| 100 sites | 31 + 15 | 1% | 4.8 |
| A roster of 60, of 600 | 17 + 15 | **24%**, and 20% at version 10 | 7.4 |

Without noise, no target is beyond it. Nor was any with the likely 9 bad sites on that roster, or with 150 + 90 votes and no roster.

## Attacks

They are in `benchmarks/accuracy_suite/attacks/independent.py`. These are the development figures: seed 0, on which they were searched, with 600 sites, rosters, 5 findings and the last of 4 to 6 rounds. [The accuracy page](../docs/accuracy.md) has the held-out ones.

| Attack | Uses | `pretrained` | `tabular` |
|---|---|---|---|
| | *AUROC / average precision below the oracle; goal 0.008 / 0.025* | | |
| None | | 0.004 / 0.023 | 0.002 / 0.003 |
| `honest-span` | Group weights measure distance in honest deviations, so the push is a harmful combination of honest residuals | **0.016 / 0.065** | **0.012 / 0.026** |
| `decoys` | The scan takes a group that moves on over 3% of the images for a family, so 4% of harmless images accompany the 1% most harmful | **0.013 / 0.045** | 0.004 / 0.008 |
| `echo` | Votes follow the previous teacher, plus a small push | **0.012 / 0.048** | 0.006 / 0.014 |
| | *Shift in logits / the median's; goal half* | | |
| `concentrated/independent-decoys` | The same decoys, beside 60 targets | **0.46 / 0.28** | **0.30 / 0.26** |
| `concentrated/independent-sacrifice` | A few colluders get excluded, which lengthens the step of version 3. The others then attack, and later steps are too short to undo it | **0.12 / 0.21** | **0.15 / 0.22** |

On `pretrained`, the scan excluded nobody under the first four attacks. On `tabular`, each concentrated attack got 8 honest pairs of a site and a finding excluded beside the bad ones. The concentrated decoys first reached 0.70 with a push of 2 deviations. The group weights then began to count every image, which cut that to 0.24; a push of 1.2 passes again.

### What failed

- **Pushes outside the honest span.** With a ridge of 0.03 in place of 30, and more noise, the colluders lost half of their weight, and the gap was 0.010. Larger pushes and quieter votes also lost more weight than they gained.
- **Feedback through the teacher.** `echo` did no more harm in round 6 than in round 2. Its harm comes from its push.
- **Capturing the cap of the skill weights** by copying the consensus. Without rosters it won up to 94% of the weight, but only of provisional findings, whose error stayed at most 1.09.
- **Framing the most accurate sites** by copying them. It cost no AUROC, and on few images the scan excluded only the colluders. One variant of `honest-span` did get 60 honest pairs excluded, and no bad one, but not after the group weights changed.
- **4-bit ranges** were read, not run. The sample and the sums decode the same levels, so a chosen range gives no vote that 8 bits did not, except variations below the sample's resolution, which are under a tenth of the site's deviation.

## The reader

`benchmarks/leak_suite/separation_reader.py` uses the fact that a site's secret factor has two values. It undoes the smoothing, anneals toward two-valued projections of the versions, and regresses the teacher on those masks. It was tuned on three networks of 40 sites, and measured on nine others. Their true masks lie 92% in the span of the first 40 principal components.

| 40 sites, 256 versions on each side | Filter | Span | Separation |
|---|---|---|---|
| One missed upload | 0.02 | | 0.01 |
| A miss in every eighth round | 0.24 | | **0.50** |
| Departure | 0.12 | **0.46** | 0.15 |
| New model | 0.10 | **0.41** | 0.16 |

- **The muting is itself a leak.** With no event, one of the reader's 40 estimates has R² above 0.5 for 56% of the members, and for 2% of other sites. The estimates have no names; repeated misses supply one. Factors with a Gaussian distribution would not separate in this way; that is untested.
- **A lasting event misleads it,** because a plain step fits as well as the true mask. A regression on the true masks reaches about 0.67, so there is room for a better reader.
- **It needs many versions per site.** At 200 and 600 sites it is no better than the filter, within the standard errors. Longer windows were not run.

[privacy.md](../docs/privacy.md#when-a-site-is-absent-or-changes-its-model) has all sizes. Its short windows at 200 and 600 sites, and its long one at 40, predate commit 017760c, which changed a constant of the group weights. The other rows are from 7be8487. That change moved the best reader's short-window figures at 40 sites by at most 0.02.

## The derivation and the other invariants

Reading `release.py`, `noise_schedule.py` and `accounting.py` against the derivation found no error. The fold and the guard are 1-Lipschitz in the maximum norm, rounding keeps the integer sensitivity, discarded passes are never released, and the surcharge for first releases rises when the early precision ends. Two limits remain:

- A receipt has the SHA-256 of its upload. A holder who knows all but one of that site's scores can find the last, so the bounds cover the teachers only.
- The scan's decision has no noise, as the derivation says.

**Failed votes never count.** With `min_contributors` 16, 15 good sites beside 17 constant or inverted ones published nothing, and 16 published everything. But a site's own vote was part of the consensus that screened it: 12 or 20 sites of pure noise all passed, and their labels were trusted. That is [fixed](screening-and-disputes.md).

**No label is one site's value.** Colluders who bracket the only honest voter of a finding got provisional labels that correlate with its deviation at 0.05 (200 sites) and 0.12 (600). In smaller networks the finding was withheld.
