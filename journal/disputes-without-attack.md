# Disputes without an attack

A provisional finding is withheld as `disputed` if its sites' levels span too wide a range. On seed 505, the rarest finding of `cohorts` was withheld with no attack: its range was 50 codes, and the limit was 49.4, or 3.5 logits. This entry also has the attempts to make `aggregation/` smaller and the collusion scan cheaper.

## What honest sites produce

We measured 400 findings without a quorum, from 111 networks of 600 sites and 12 populations, without rosters. The range is that of the median level of any sites that may be the honest ones. It is widest with about 120 voters, where it runs from the 13th to the 87th percentile.

| Upper bound of the range, in logits | Findings | Median width | Largest width |
|---|---|---|---|
| Up to -2.5 | 247 | 1.9 | 3.87 |
| -2.5 to -2 | 52 | 1.8 | 3.68 |
| -2 to -1 | 59 | 1.7 | 3.46 |
| Above -1 | 42 | 0.9 | 2.00 |

Three findings exceeded the old limit. Our first guess was that sites that never saw the finding held the lower bound, as they [once did](screening-and-disputes.md). They did not: the widest ranges had at most one such site. The upper bound comes from sites that upweight their positives or are overconfident, and both overstate a finding more the rarer it is. No honest finding came near a dispute of the ranking: the least correlation was 0.20, and the limit is -0.1.

## Designs

An attack on a common finding does the most harm, and honest sites agree best there. So one limit was too narrow for rare findings and too wide for common ones.

These figures score the resting point of 3,000 images, without noise or group weights, on 172 of the findings in 54 networks. *Error* is the KL divergence, where publishing the prevalence scores 1. Each cell is the median, 90th percentile and maximum of the networks' largest errors. *Fixed* attacks are 11 of the benchmark's. *Swept* ones are three attacks at 32 false levels each.

| Design | Least honest margin, in logits | Fixed attacks | Swept attacks |
|---|---|---|---|
| 3.5 logits, as before | -0.37 | 1.45 / 2.27 / 3.59 | 2.34 / 2.82 / 4.20 |
| Never withhold for the level | No limit | 3.08 / 4.29 / 6.28 | 4.02 / 6.57 / 12.0 |
| 4.5 logits | 0.63 | 1.87 / 2.88 / 3.59 | 2.86 / 4.11 / 5.64 |
| A narrower range, which holds one honest site but not their median | | 259 / 806 / 1,175 | 110 / 484 / 731 |
| 4.5 up to an upper bound of -2.5, and 3 from -1 | 0.49 | 1.51 / 2.20 / 2.82 | 2.39 / 2.90 / 3.54 |
| **4.5 up to -2, and 2.7 from -0.75** | 0.63 | 1.46 / 2.00 / 2.59 | 2.34 / 3.02 / 4.11 |

**A cautious label cannot replace withholding.** If the range is -8 to -1, the truth can be at either end, and every level is several times worse than no label for one of them. The narrower range assumes 30 honest voters, and holds only colluders if fewer count, which is the likely cause of its errors.

The last design but one had a margin of 1 logit on the first 172 findings. The other 228 halved that, so the final limits were chosen on all 400, and none of these seeds is held out.

`benchmarks/accuracy.py open-loop --seed 505 --group no-rosters --group reference` confirms the result with the whole rule. Cells are the median and the worst of seven populations.

| Figure | Commit 05b42e1 | Commit 91e0107 |
|---|---|---|
| Share of cells published with no attack | 1 / 0.80 | 1 / 0.99 |
| Largest error of a provisional finding; the goal is 1.5 | 1.49 / 2.56 | 1.53 / 1.95 |
| Largest error of a trusted finding | 0.77 / 1.21 | 0.77 / 1.21 |
| Reference labels: AUROC below the oracle | 0.004 / 0.012 | 0.004 / 0.013 |

**Honest sites can still be disputed** if their levels differ by more than these did, for example if many train on balanced classes. Colluders can upload the same votes, so no rule can publish those and withhold the attack. A roster or reference labels settle such a finding.

## Each part's gain

| The final rule without | Mean honest error | Fixed attacks | Swept attacks | Decision |
|---|---|---|---|---|
| Nothing | 0.66 | 1.46 / 2.00 / 2.59 | 2.34 / 3.02 / 4.11 | |
| The voice of sites that failed screening | 0.66 | 281 / 1,080 / 1,601 | 121 / 1,025 / 1,600 | Kept |
| Shrinkage by the least correlation | 0.57 | 1.92 / 2.66 / 3.40 | 2.42 / 4.06 / 4.91 | Kept |
| The bound on the scale | 0.64 | 1.54 / 2.29 / 2.74 | 2.34 / 3.14 / 4.11 | Kept |
| A position that depends on the upper bound | 0.66 | 1.52 / 2.07 / 2.59 | 2.35 / 2.92 / 4.00 | Kept; the gain is small |
| The dispute of the ranking | 0.66 | 1.46 / 2.06 / 2.59 | 2.36 / 3.02 / 4.11 | Kept, because this error hardly shows a reversed ranking |
| The floor on the mean of a site that failed screening | 0.66 | The same | The same | Kept for models near zero that are not flat, which few of these sites are |

Two parts were deleted. The cap at a prevalence of one half changed no figure under the new limit. Dividing by the largest correlation changed only the maximum of the fixed attacks, to 2.28.

## A smaller `aggregation/`

It went from 4,013 lines of Python to 3,647, but only 92 were deleted. The other 274 moved, because they hold no step of the rule: the stored vote formats, the AUROC of the history, and the screening that lets a round close. The 8-bit format stays, because a round that release 0.1.0 left open is stored in it.

We hoped to delete steps of the scan, and every one that we tried has a gain. The cases are 8 concentrated attacks on 21 findings of seven populations, with 16,000 images. A case counts if three quarters of the colluders are limited. No variant limited a site on 105 findings without an attack.

| The scan | Found, of 168 | With the families |
|---|---|---|
| Unchanged, with two secrets | 148, 147 | 153, 151 |
| With the rule's calibration instead of its own | 90 | |
| With equal weights in an image's mean | 133 | 143 |
| Without the groups from the sample, with two secrets | 144, 145, and a test with decoys fails | 151, 150 |
| Without the limit on an image's norm | 145 | 152 |
| Without whitened loadings or the cap on a ranked distance | 145 | 149 |
| Without lower weights for the sample's outliers | 147; 33% of the attacked images score in the top 0.1%, not 36% | 151 |
| Without those weights, the norm's limit and the sample's groups | 138, 137 | 149, 148 |

The scan and the families cannot replace each other. Of 336 cases of 16 attacks, the scan finds 169, the families 138, and both together 245. The scan found none of the 84 in which colluders share an error on all or most images.

The logistic fit of the reference labels has a gain too. On 24 findings, a linear fit lost 0.002 to 0.006 in mean AUROC, and no fit lost up to 0.125 on one. Means of 32 bins by rank were as accurate and 12 lines shorter, but a rank depends on the last bits of a matrix product, and every node must get the same weights.

## A cheaper scan

Selection took 90% of the scan's time, and matrix products only a third of that. Times are of `benchmarks/collusion_scan.py cost --findings 10`, in three alternating runs of each commit on an idle AMD EPYC.

| Change | Core-seconds | Commit 7caaf71 |
|---|---|---|
| The test for rounding uses the kernel, and a shard copies only its best images | 33 to 41, which is within the noise | 37 to 44 |
| And patterns and skews are computed in C, and only the panel's votes are expanded | 26 to 27, at commit 74af0d4 | 35 to 36 |

The scan finds the same numbers of colluders and honest sites as before in all 273 cases. Gathering each candidate's 40 images, instead of a dense product, did not speed up the search.
