# Version 3 of the combining rule

Unless marked otherwise, a figure is `AUROC / average precision` in thousandths, lost against a baseline: the better of the median and the 15% trimmed mean of probabilities with no attack, and the oracle under attack. They are development measurements on seed 0, with 600 sites, rosters and 10,000 images, and without the collusion scan. Differences below 0.5 / 2 are noise. Two populations were made for this work and are not in the benchmark: `gauss`, in which well-calibrated sites of four families see one signal with correlations from 0.15 to 0.9, and `subtypes`, in which each site is good at different subtypes of a finding. [The accuracy page](../docs/accuracy.md) has the final figures, on held-out data.

## The problem

Prototype measurements, on two simulators that version 2 was not tuned on:

- Version 2 lost to the trimmed mean in 5 of 7 workloads, and fell up to 34 / 95 below the oracle.
- With no attack, its filter ignored 28% of the honest votes, and up to 80% of a minority backbone's. It hardly touched poisoners who used the common backbone.
- Without rosters it withheld a fifth to a third of the cells, yet colluders could fill a rare finding's quorum.
- Eight real models gave an AUROC of 0.64 in the first version, against 0.945 for their mean.
- One missed upload revealed a site's deviation at R² 0.4 to 0.9.

A prototype replaced the trim and the filter with soft weights, and with a mean clipped around the previous value plus a term for the spread. It halved the worst gap with a quarter of the yearly epsilon, but trailed the trimmed mean by 9 / 30 on calibrated sites of different skill. It also found:

| Prototype measurement | Result |
|---|---|
| Weights by the search for groups | Worst gap 19.6 → 8.8 |
| Weights by the number of near copies | Helped in development, and cost 1.2 on held-out data |
| Steeper weights, (3/s)⁴ | Worst gap 28 to 31 against 15, because hidden colluders gain share |
| Weights by the nearest peers' similarity | No better than equal weights |
| Residuals from a rank-16 model of the sites | Helped against concentrated attacks until it had noise; at rank 48 the attackers became a factor |
| Publishing a sparse finding while its voters agree | 70% coverage with errors up to 4.1; with recalibration, 94% and 1.9 |
| Reference labels | 100 positives met the goal against spread attacks, 25 helped, and none stopped a concentrated attack |
| Reputation from the common findings | Useless against colluders who behave there |
| No secret weights | A departure leaked more than under version 2 |

## Why the prototype trailed

The suspects were the average of logits, calibration, and lower weights for honest families. All three were real, and two larger causes were not on the list.

1. **Withholding.** With the budget at the 99.9% quantile, a roster of 60 needed 40 votes. Honest sites abstain on outliers, which are the positives, so 4% to 11% of the cells were withheld with no attack, and that finding lost 26 to 51. The 99% quantile and a margin of 2 need 32. The price is a weaker promise for cells that have barely that many votes; a cell with 57 votes still needs 29 faulty ones to break.
2. **Ties.** Rounding the trimmed mean itself to 8-bit codes costs 6 to 13 in average precision. No rule can recover that, and a scale 1.25 times wider gained at most 2.
3. **Logits.** A mean of probabilities rises where the sites disagree. A window that reaches further up does the same with one sum.
4. **Calibration.** Equal slopes amplify weak sites, and equal scales still discard what a calibrated model says about its own skill. On `gauss`, equal slopes lost 12 in average precision, equal scales 5, and scales kept within a factor of 2 about 0, in separate runs.
5. **Honest families.** The search cost 12 on `gauss`, because lowering the small families leaves the large one's error. A cap at the median made it worse, by turning slight evidence against everybody into unequal weights.

## Each part's gain

Version 3 after three rounds with one part removed. Means over `gauss`, `skill`, `pretrained`, `tabular`, `backbones` and `waveforms`; the attack is each population's worst of four.

| Rule | No attack | Worst attack |
|---|---|---|
| **Version 3** | 1.4 / 7.8 | 10.2 / 35.8 |
| With 4-bit votes: 15 levels over the site's range on the pool, rounded stochastically | 1.4 / 7.7 | 10.3 / 36.9 |
| No deadband | 1.4 / 7.3 | 9.4 / 35.2 |
| A symmetric window | 3.8 / 17.0 | 14.9 / 50.0 |
| No weights by skill | 2.7 / 9.7 | 10.0 / 38.5 |
| No weights by group | 0.3 / 6.0 | 22.2 / 73.4 |
| No search for subgroups | 1.3 / 7.6 | 16.0 / 57.0 |
| Equal scales | 2.3 / 10.1 | 12.1 / 36.8 |
| No calibration | 1.3 / 11.0 | 19.7 / 53.5 |
| No muting | 0.7 / 7.3 | 9.8 / 36.6 |
| No noise | 0.4 / 6.2 | 9.3 / 34.3 |
| Version 2's quorum | 2.5 / 11.8 | 15.4 / 42.6 |

The limits for provisional findings cut the worst error of one finding from 1,195 to 1.7 under extreme votes, and from 14 to 2.0 under the worst subtle attack. A narrower allowed range of levels reached 1.4 to 1.9, but withheld honest findings.

## Design decisions

**The guarantee counts sites.** The prototype trusted a cell if its `b` heaviest sites had under half of the weight. Secret weights make that flicker on small rosters, and it ties the tier to the weights. The guard instead limits the weighted pull by unweighted counts. It has the same sensitivity, is inactive on ordinary cells, and lets the tier depend on the vote count alone.

**The step is a Kalman gain.** The epsilon goal fixes the noise of a round at about 0.4 deviations of a vote, so a fixed step either lags or stays noisy. The sample shows how far the state is from the consensus, and is exempt from the privacy bound. At 600 sites, a change of 2 logits on all images is 86% followed after one round, on a tenth of them 74% after four, and on 0.3% of them 61% after sixteen. While the votes rest, under 0.5% of the codes change in a round, and 6% with 60 sites.

**The state still has 16 bits.** The center is stored as an offset from the published code, so the deadband is simply the offset's range.

**Blocks make the statistics linear.** The search for groups is cubic, so it runs on secret random blocks of up to 640 sites. One finding takes 0.05 core-seconds at 600 sites, 0.23 at 2,500, and 0.95 and 88 MiB at 10,000, on a busy machine. The aim was 0.03. Blocks of 320 halve the largest part, and cost 0.8 under attack. Half of the time is two Gram matrices and an inverse, which depend on the consensus; only the histograms and standard scores, about a tenth, could be computed as uploads arrive.

**The kernel adds rows of equal weight in 8- and 16-bit lanes,** and multiplies once per weight. That puts the rows in random order, which halved its speed until the lookup loop prefetched a later row. On a busy core it reads about 5 G votes/s with AVX-512, 2.6 with AVX2 and 1 in plain C, as version 2's did. Noise and state add about 2 core-seconds to a full round. A first release reads the votes eleven times.

## What failed

| Idea | Result |
|---|---|
| A symmetric window and a second sum for the spread, as in the prototype | AUROC 0.9633 on `skill`, against 0.9646 for the asymmetric window and 0.9647 for the trimmed mean. It needs twice the state and more noise. It is 6 better in average precision on `pretrained`. [Code](experiments/combining_alternatives.py) |
| Releasing a finding only after its consensus has moved | The sample cannot see a change on few images. After every site raised 100 images by 2 logits, the gated labels had not moved 48 rounds later; the ungated ones had followed. The short step and the deadband keep the small deltas, but not the saving in privacy. [Code](experiments/combining_alternatives.py) |
| A first release by shrinking windows | A property test left a label 124 codes outside the honest votes when the weights were deceived. Bisection on counts cannot be stranded, and has less noise with few sites |
| A floor on a group's weight, so that its pull stays harmless | It gained 6 / 11 on `gauss` at first. Once the caps and the calibration were fixed, it gained 0.3 and cost 0.8 under attack. So a small honest family can still fall below half of its share: in the uploads, it looks like a group of colluders |
| Skill from only the error that no other site shares | No change: 2.9 / 12 against 3.0 / 11 |
| Weights by inverse variance instead of inverse deviation | The same accuracy on average, with more noise and less weight for minority families |
| Searching only the narrow window's residuals | Worst attack 15.1 / 45, against 11.7 / 40 with a wide window too. The wide one alone can be balanced to zero while the pull is not |
| Searching only for groups of `b` sites | Two halves with opposite noise passed; see the table above |
| A step of up to 9/8 in any round | An attack on few images got 80% of its effect on a median before the scan stopped it, and then faded by only 5% a round |
| An asymmetric window everywhere | With over 30% faulty votes, as without a roster, the upper bound wins. The window now becomes symmetric there |

## Found after the freeze

By attacks that the rule's author did not write:

| Attack | Effect | Change |
|---|---|---|
| Colluders who know the truth, against reference labels | They won 72% to 82% of the reference weight, and with it the medians of the calibration. Trusted labels had errors of 3 to 20 | Reference labels choose the consensus only of a provisional finding, and are otherwise capped at the median. The error is back at 0.42 to 0.76 |
| Decoys: a push on the 4% of images that matter least, beside the real targets | The scan took the colluders for a family, and the group weights hardly counted those images | Every image counts at least 2 mean importances, not 1/8. The colluders' share of the weight fell from about 15% to under 10% on 16 of 20 findings; other attacks did not change. A push of 1.2 deviations still passes on `pretrained`, with 1.6 times the shift of a median |
| A full budget of faulty votes in a cell at its quorum, with noise | With 17 honest and 15 faulty votes, 31% of the targets broke the noiseless bound, by up to 8 logits, because the bisection took a wrong turn | The quorum gained a margin of 4 noise multipliers, which leaves under 1%, but only up to half of the roster. A roster of 60 would need 46 votes, and 40 already cost 1 / 4 with no attack and 5 / 7 under attack, as a mean over ten findings. No guard can repair the label later: the two sides differ by two votes, which the noise exists to hide. Smaller rosters got the [support test](support-test.md) |

Three later defects have [their own entry](screening-and-disputes.md).

**Reference labels in a cluster** are fixed when a round opens, so that the gateway can store each upload's votes on them beside the sample. Fixing them at the close would have meant reading every shard before the statistics. They are in etcd, not in a blob, because at most 220 kB need no repair path of their own.

## What is left

- **Average precision on real backbones** trails by about 20. Ties explain 6, and the rest is spread over the weights, calibration and noise. The weights are also what holds attacks.
- **Rosters of 60** lose 5 to 10 in the first versions, mostly to noise, since muting and skill leave the weight of about 22 sites. Less noise would weaken the worst-case bound below version 2's.
- **An attack on a first release** moves its targets 1.3 to 2.2 times as far as it moves a median, because the window is asymmetric and the scan runs only after publication. Two rounds later, 0.4 to 1.1 times remained.
- **Attacks on a rare finding's few positives** appear on a handful of sampled images, so only the scan can see them.
