# The collusion scan

It replaces the audit of [version 2](combining-version-2.md). [docs/combining.md](../docs/combining.md#group-limits) describes the result.

## Problem

- The audit took 28 core-seconds for one finding, so it read one finding per round. Version 3 of the rule needs every finding in every round, for about 100.
- It excluded honest sites for 168 rounds: all those that scored a view that the others skip. It normalized every image's pattern to one length, which magnified the images with few votes.
- An audit that yielded to a publication, or timed out, was recorded like a clean one.
- Its whitening was quadratic in the sites.

## The remedy

Honest specialists who are right on 100 images and colluders who are wrong on them can upload the same votes. No threshold can therefore both stop the attack and never name an honest site, so the remedy had to become cheap for the honest.

| Remedy | Decision (argued, not measured) |
|---|---|
| Remove the site | Costs its votes on every cell, and is a departure that a reader can observe |
| A third of its weight | The same, in part, and leaves a third of the attack |
| A list of cells on which the group is ignored | One vote could flip a cell's decision and so move 90 votes, which breaks the noise bound. It misses rotating targets, and the list is large |
| **Fold the group's joint pull to zero on the cells where it is large** | Chosen. The fold is 1-Lipschitz, so the noise is unchanged, and the state is still a set of sites |

Excluded sites are left out of later scans; otherwise a loud team could hide a quiet one for ever. When an exclusion expires, the attack gets one step of the rule again. That is why 24 rounds suffice.

## Method

Development used seed 0 of `tabular`, `cohorts`, `waveforms`, `backbones`, `digits`, `skill` and `pretrained`, with 50 attacked images out of 50,000 (20,000 for `pretrained`), on findings with 600 and 180 voters; and 50 out of 1,000,000 on `tabular` and `cohorts`. The first two experiments also used `records`. Pushes are in honest standard deviations. Each case ran with one secret, so a difference of one or two cases is noise.

## Each part's own gain

| Part | Without it | With it |
|---|---|---|
| Selecting by the unexplained *share* of a pattern, instead of its whitened norm | A push of 0.7 on `cohorts` and `digits` ranked below 80% of the images | In the top 0.2% |
| Selecting by skew too | Balanced sizes found on 3 of 7 populations | 6 of 7 |
| The share, beside skew | A third of the colluders found on 1 of 2 full-size findings | 2 of 2 |
| Selecting along the sample's groups | A push of 1, masked by noise, found on 0 of 2 full-size findings | 2 of 2 |
| Down-weighting outliers in the sample | A push of 1.5 among 180 voters found on 4 of 6 populations: two attacked images in the sample became a factor | 6 of 6 |
| Unwhitened loadings (70%) | Separation of an attack on 2% of the images 5 to 6 | 7 to 16, fully unwhitened; 30% whitened keeps the masked attacks |
| The ordinary deviation from the 97% quantile, not the 80% one, and a floor of 0.8 | Simulated yes-or-no readers reached a strength of 14.7, and honest `skill` sites 6.6; the threshold is 5 | 4.4 and 1.3. The price: attacks on 5% of the images are left to the site weights |
| A test with 5 images | 8 attacked images found in 0 of 14 cases | 12 of 14 |
| A search on signs | Balanced sizes found in 1 of 14 cases | 11 of 14 |
| A panel of 300 sites | 13.3 ns per vote | 7.2, with the same 42 of 84 marginal attacks found |
| A panel of 256, and half of the seed images | 122 core-seconds; 42 of 57 marginal attacks found | 92; 40 of 57 |
| Sparing a group whose unwhitened mean is often nearly as far out, and a higher threshold for 5 images | The naive Bayes sites of one finding of `digits` were excluded in 16 of 16 rounds | 1 of 18 before the threshold rose; none in a later run of two rounds |

## What failed

| Idea | Result |
|---|---|
| Ranking candidates by distance | Honest groups reach 14 deviations on unusual images, and masked attacks only 6. We had expected honest *families* to be the separated ones; they are not, and separation is the better test |
| Patterns clipped at 1 deviation, nearer to what the rule sees | Extreme votes by half of the colluders found in 3 of 12 cases, against 11 |
| Continuous instead of 0-or-1 group directions | 29 instead of 26 of 70 marginal attacks, but honest groups reached a strength of 7.7, against 2.5 |
| Seeds inside the factor space, more sample groups, 96 factors, more iterations | 26 to 28 of 70 |
| A test with 100 images | No attack found that the test with 20 missed |
| A panel of 200, 32 factors and half of the seeds | A third cheaper, but it missed a third of the colluders on both full-size findings |
| Other block sizes and layouts | No gain; 256 images per block is the best |
| The tests with 5 images and on signs for groups below 12 | They named simulated yes-or-no readers |
| Dropping family candidates before choosing the strongest | The search added an outsider to the family, and passed the test. Judging only the strongest group works |
| A step of at least 3/4 while a finding has exclusions, to undo the attack's first step | The shift faded in four rounds, but the noise cost 0.003 to 0.006 AUROC for as long as the exclusion lasted. A shorter first step is better |
| Clipping the largest pulls in the estimate of the step | No gain |
| A sparse product for the loadings | A tenth of the search's time, for a new dependency in the server |

## What remains

- **Small or masked pushes.** Below about 0.5 deviations, or 0.7 if masked by noise, the scan finds some cases and misses others, more so with 180 voters than with 600. Such an attack shifts a cell about as far as it shifts the median, which is little.
- **Colluders who pose as a family** on all images, and push by a few times their common error, were found on only 2 or 3 of 7 populations when they attacked 0.1% of the images. Pushes on more than 3% of the images are missed.
- **A real family with rare large errors can be named.** It happened in 1 of 25 networks with no attack: 8 sites of one backbone, on the rarest finding of `pretrained` with 100 sites and seed 404. Under `quiet/half-push` on `skill`, 14 honest sites of a roster of 60 were named, and no colluder.
- **The decision is not differentially private.** A search over sites and images has no useful sensitivity bound.

[Decoys, false families and the first release](concentrated-attacks.md) replaced the test for families and the limit of the fold.
