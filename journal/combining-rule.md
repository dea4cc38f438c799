# The combining rule

[docs/combining.md](../docs/combining.md) describes the rule and has its current figures. This entry records how version 1 was chosen; [version 2](combining-version-2.md) has its own.

## The problem

A prototype screened sites at a fixed correlation, removed the sites with the most similar peers, calibrated the rest and took a trimmed mean. Prototype measurements, all on synthetic data:

- On findings that most sites know, its excess error under the worst attack was 0.141, against 0.248 for the median and 1.18 for the 15% trimmed mean. Its AUROC fell by 0.02.
- On a second simulator it lost 0.013 macro AUROC to the trimmed mean with no attackers, and up to 0.06 under some attacks, mostly on findings that few sites know.
- It moved the cells of a concentrated attack as far as the median does, about 0.5 logits.
- Weights instead of binary eligibility rewarded sites that copy the consensus: targeted cells moved 2.9 logits.
- Reducing the fault budget by the number of screened-out sites put 48% of the cells of rare findings outside the honest range. Publishing below the quorum when the central votes agree gave up to 9 times the error of publishing nothing.
- A second screening pass, a redescending estimator and quantile calibration gained nothing.

We kept what those results settle: binary eligibility, a trim that is a count, rosters, and affine calibration.

## Method

Tuning used `tabular`, `cohorts` and `digits` with seeds 0 and 1. `waveforms` and seed 100 were held out for a first evaluation, which led to one more change (below). `backbones` and seed 101 were first run after that change. Except for the ablations, the figures below come from a faster harness that ran one finding at a time, without the audit, and simulated 24 rounds of noise. Triples are `tabular` / `cohorts` / `digits`. The *gap* is the oracle's macro AUROC minus the rule's. The attack list grew during tuning, so compare figures only within one table.

## Ablations

Each step of version 1 alone, and the rule without it; [version 2](combining-version-2.md#ablations) has current figures. Means over the three tuning populations, seed 1, 20 rounds, 6 attacks (`benchmarks/accuracy.py ablations`). The run predates the calibration target, the audit's third search and the changes after the first held-out evaluation.

| Variant | Gap, no attack | Error, no attack | Worst gap | Worst error | Concentrated shift |
|---|---|---|---|---|---|
| Trim only | -0.0011 | 0.392 | 0.0863 | 0.638 | 0.55 |
| Trim and screening | -0.0014 | 0.384 | 0.0440 | 0.539 | 0.55 |
| Trim and collusion filter | -0.0025 | 0.383 | 0.0296 | 0.438 | 0.54 |
| Trim and calibration | -0.0010 | 0.359 | 0.0467 | 0.533 | 0.50 |
| Trim and audit | 0.0000 | 0.405 | 0.0937 | 0.721 | 0.11 |
| **All four** | -0.0023 | 0.343 | 0.0095 | 0.403 | 0.11 |
| Without screening | -0.0019 | 0.351 | 0.0205 | 0.467 | 0.10 |
| Without collusion filter | -0.0010 | 0.352 | 0.0230 | 0.478 | 0.12 |
| Without calibration | -0.0013 | 0.384 | 0.0216 | 0.467 | 0.11 |
| Without audit | -0.0022 | 0.341 | 0.0096 | 0.398 | 0.49 |
| `quorum_margin` 20 | 0.0085 | 0.381 | 0.0618 | 0.462 | 0.14 |
| `smoothing_factor` 0.25 | -0.0017 | 0.345 | 0.0119 | 0.415 | 0.07 |
| Without noise | -0.0029 | 0.339 | 0.0084 | 0.398 | 0.11 |

Removing any of the first three steps doubles the worst gap. The privacy noise costs about 0.001 once it is smoothed.

## Small rosters: the quorum was the largest loss

We expected the filter's false positives to explain the prototype's loss. They did not: a rule that removed exactly the bad sites and no others still had a gap of 0.015 to 0.017 at a margin of 10. A roster of 60 has a budget of 18 and 51 honest members, and some of those abstain on unusual images, which are often the positives. The best attack on such a finding is to abstain.

| Change | AUROC, no attack | Worst gap of 3 attacks |
|---|---|---|
| `quorum_margin` 20 | .8587 / .8740 / .9174 | .049 / .044 / .066 |
| 12 | .8683 / .8803 / .9445 | .029 / .026 / .062 |
| 8 | .8707 / .8812 / .9478 | .026 / .012 / .030 |
| **4** | .8711 / .8813 / .9505 | .013 / .012 / .013 |
| 2 | .8713 / .8813 / .9493 | .013 / .012 / .013 |
| 8, and constant sites count on a short roster | .8707 / .8812 / .9510 | .013 / .012 / .013 |
| 8, `smoothing_factor` 0.25 instead of 0.125 | .8699 / .8806 / .9478 | .027 / .012 / .031 |

At a margin of 2, the noise on two kept votes escapes the clip window, and abstention raised the error on `tabular` by 0.23. The margin does not affect the privacy bound, which is on the sum. Its price is a noisy first version on small rosters.

Raising the screening threshold from 0.2 to 0.4 dropped up to 10% of the honest sites and cost `digits` 0.02 AUROC. A threshold relative to the median site (0.8 of it) cost up to 0.05. We rejected halving both the noise and the clip radius: epsilon stays the same, but a site's real deviations are mostly inside the window, so its practical protection would halve.

**Preserving the quorum is wrong without a roster.** Our first version always stopped filtering at the reserve. For a finding that 15% know, the 90 attackers then made up half the voters, passed unfiltered, and reached an error of 14, where withholding scores 1. The reserve now applies only if 55% of the permitted sites pass screening. The worst excess error without rosters fell from 1.03 / 1.73 / 0.41 to 0.10 / 0.04 / 0.04, and coverage with no attack from 68% to 59%.

## The collusion filter

The prototype scores a site by its mean similarity to its `b` closest peers. Honest models vary along a few dozen strong directions, so honest sites reach high scores by chance, and attackers hide below them. Colluders differ in another way: along their direction, the other sites have no spread. Worst gap, seed 0:

| Score | Worst gap | Honest removed, no attack |
|---|---|---|
| No filter | .023 / .027 / .015 | 1% / 4% / 1% |
| Mean of the closest peers (prototype) | .012 / .018 / .014 | 8% / 14% / 12% |
| The same, removing few sites at a time and rescoring | .015 / .018 / .014 | 5% / 12% / 8% |
| Closest peers minus most opposite peers | .012 / .012 / .010 | 9% / 10% / 11% |
| Separation from the other sites, group by group | .010 / .008 / .006 | 20% / 6% / 12% |
| The same, against 5 more attacks | .010 / .013 / .009 | |
| **With whitened similarities**, against those | .007 / .007 / .004 | 22% / 14% / 13% |

Thinning a group until its score drops was our first guess, and it is worse: the part that remains does most of the damage. Whitening stops attackers from also moving along a direction of wide honest spread. Without the importance weights the worst gap on `digits` doubled (0.018 against 0.0095). A small uniform weight costs up to 0.001 and denies attackers images on which they can act unseen. Taking the group size from the fault budget rather than the likely number of faulty members cost up to 0.003.

Removing honest families is not a loss by itself: on `tabular` it gains 0.004 AUROC, because their errors are shared. It does raise the share of attackers who stay hidden. A separation threshold of 3 or 4, or a limit of two groups, only moved the worst case between attacks.

We did not pool evidence across findings. It would expose weak attackers that use the same sites everywhere, but it separates every honest family as well, and the limit on removals is already what binds on `tabular`.

## Calibration

- Dividing the target scale by the median correlation lowered the error with no attack from .263 / .309 / .594 to .218 / .270 / .571. The teacher had been underconfident. It also enlarges every shift in logits by the same factor.
- Offset-only, regression and shrinkage gains were all within 0.001 AUROC of matching the standard deviation.
- A parameter search (270 attacks on each population) found that the cheapest way to raise the error is to bias the target level. Taking the target before the filter instead of after it lowered the worst excess from .089 / .137 / .049 to .065 / .103 / .045. The shortest half, outlier rejection and the 42% quantile each opened a worse attack (up to 0.50, 0.18 and 0.16).

## The audit

The prototype whitened all residual ranks of a finding and searched for a heavy-tailed direction. It either missed attacks of 1.5 deviations or flagged 33 honest sites, and it needed all images in memory.

| Attempt | Result |
|---|---|
| Whiten each shard by its own covariance | Not built: an attack on consecutive images would whiten itself away. The covariance comes from the secret sample. |
| Whiten only the top 32 directions | Honest families scored up to 10.4, against 6.9 with full whitening. |
| Keep only the images with the largest whitened norm | Removed 95% of attackers that start from their own model, and none that copy the consensus and add noise. Their attacked images have a *smaller* norm than average. |
| **Also keep 20,000 random images** | Removed 70% of those, and 69% instead of 51% in an attack on 2% of the images. |
| Refit the covariance without outlying images | Little gain, and 9% of honest sites excluded. |
| Ridge 0.05 / 0.12 / 0.3 | 38% / 77% / 89% of consensus copiers at 2%; 1% / 2% / 7% of honest sites. We use 0.15. |
| Audit only eligible sites | Missed attacks when the filter had removed a third of the attackers with their honest families. |
| **A third search, for 100 images at 0.85 of the threshold** | On 21 findings, honest groups reached at most 0.84 of the threshold, and 2% attacks at least 0.95 on all but one. |

A public rotation would let attackers pause in the audited round, so the order of findings is secret. Exclusions last 168 rounds. With 20 findings, returning attackers then act in about 6% of the rounds (calculated).

## The first held-out evaluation failed

On seed 100 the frozen rule missed most goals, and on `waveforms` it was worse than the median:

| `tabular` / `cohorts` / `digits` / `waveforms` | Result |
|---|---|
| No attack: AUROC minus the better baseline's | -0.004 / -0.003 / -0.006 / -0.017 |
| Worst gap | 0.013 / 0.017 / 0.014 / 0.099 |
| Worst excess error over the better baseline's | 0.42 / 1.24 / 0.17 / 1.44 |

The tuning harness ran the filter and the audit separately, and the defect was in their interaction. The audit's search of random images excluded honest groups on 19 of 30 findings. Within seven rounds the exclusions had used up the room above the reserve, so the filter could remove nobody: sites that copied the consensus and then defected kept 99% of their votes. The lost voters also pushed images with many abstentions below the quorum.

| Change | Its own effect, seed 100 |
|---|---|
| The audit requires a group to be separated from the other sites | Honest groups had separations of 2.8 to 4.6, attackers 4.2 to 19. With the distance as a factor, all 19 honest groups fall below the limit and all 91 attacking groups stay above it. |
| The audit leaves `5b - 55` voters, not `3b` | The filter can always remove one group from a full roster. Not measured alone. |
| The filter keeps a quorum on the 3% of images with the fewest votes | Abstention on positives, `waveforms`: gap 0.026 to 0.008. |
| The filter's "other sites" exclude the top `b`, not only the likely number | A group slightly larger than expected had inflated the spread and hidden itself. Not measured alone. |

Ranking separated groups by their agreement instead of their separation helped weak attackers (gap 0.011 against 0.004) and was dropped.

## What remains

A group that is no more separated than an honest model family cannot be told from one without labels. The rule bounds that group's effect and does not remove it. The same limit costs accuracy with no attack: on `backbones`, the population held out last, the filter removes useful honest families and loses 0.010 AUROC. The [attacks tuned against the finished rule](tuned-attacks.md) move targeted cells further than they move the median. Both results led to [version 2](combining-version-2.md).
