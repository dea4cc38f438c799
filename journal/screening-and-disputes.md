# Screening and disputes: three late defects

The [independent check](independent-check.md) found the first, and the held-out run on seed 404 the other two. The fixes were chosen on seeds 0 and 1, and corrected for small networks on 404 too. That seed is **no longer held out** for the rows of [accuracy.md](../docs/accuracy.md) without rosters, with reference labels or for small networks.

*Development figures* are for 24 findings that 60 or 135 of 600 sites know, from nine populations, without rosters. They predate the corrections for small networks, and score the resting point of 2,000 images, without noise or group weights.

## Noise passed screening in small networks

One of n independent voters correlates with their consensus at nearly 1 / sqrt(n), which exceeds the threshold of 0.15 up to about 40 sites, and further if they abstain.

A site that passes with less than twice that value is now compared with the consensus of the others, and must correlate with it at 0.15 or by 3 standard errors. Subtracting the expected self-correlation would be cheaper, but it depends on the distribution of the votes; it was not built. From 178 full voters on, no site is compared again.

- Noise fails at 3, 12, 20 and 40 sites, Gaussian or binary, also with 70% abstentions.
- The first attempt required 0.15 of the others' consensus too, and rejected weak honest sites. Version 1 of `skill` at 12 sites lost 0.017 in AUROC on seed 404, and 0.033 on seed 0. The test by standard errors restored both.
- One cost remains. At 12 sites, the rarest finding of `cohorts` on seed 404 misses its quorum, although its labels had an AUROC of 0.85, so version 1 is 0.064 below the mean instead of 0.006 above. Six populations changed by at most 0.0006.
- At 600 sites with no attack, and with all three fixes, the statistics of all 56 trusted findings that were compared are the same bytes.
- A finding with 40 weak sites takes 20 ms instead of 7.

## Reference labels gave away the level

The bounds on a provisional finding's level and scale were quantiles under the reference weights, which accurate colluders win. The bounds now count sites.

That alone lost the labels' main use: colluders who invert the ranking at an extreme level got the finding withheld. So a site that ranks the reference images in reverse, by 3 standard errors, is dropped before the count. That test reads only the site's own votes, so colluders cannot make an honest site fail it.

| With reference labels | Largest error, `accurate-offset` | Published, `extreme/rank` | Mean AUROC, `extreme/rank` |
|---|---|---|---|
| Before | 304 | 21 of 24 | 0.816 |
| Bounds count sites | 1.00 | 6 | 0.560 |
| And the next section's screening | 1.00 | 5 | 0.568 |
| And reversed sites are dropped | 1.00 | 21 | 0.847 |

On seed 404 the error of 367 became 1. The captured findings had a good ranking, and are now withheld, so the gap in AUROC under that attack grew from 0.06 to 0.08 to 0.12 to 0.16 on three populations. Labels that are drawn by class say nothing about the prevalence, so they cannot choose between two levels.

## Honest findings were withheld

The first guess was that the allowed range of levels was too narrow. The cause was in screening. A model that was trained on negatives only scores about -10 logits everywhere, with a deviation of 0.03. Standard scores magnify that, and on `digits` and `records` up to 81 such sites per finding passed, with correlations up to 0.87. They then held the lower bound of the level. Beside 90 colluders, they also completed the quorum of a finding that 135 sites know.

They now count as constant, unless they or the others have the quorum alone. The first exception keeps colluders from taking over a finding that nearly all sites score near zero; the second leaves trusted findings unchanged. They may also complete a quorum where the fault budget is below `min_contributors`: without that exception, `digits` at 12 sites lost a finding, and 0.084 in AUROC.

These sites had also pulled the level down, against attacks that raise it. So the level's position in its range is now 0.15 instead of 0.3 if the finding is certainly rare.

| No reference labels | Published, no attack | Largest trusted error | Largest error, `tuned/flat-up` | `searched/level-down` |
|---|---|---|---|---|
| Before | 17 of 24 | 4.19 | 1.96 | 3.71 |
| Dropped only from findings without a quorum | 24 | 4.19 | 2.63 | 3.63 |
| Also where they complete the quorum | 24 | None is trusted | 2.63 | 3.63 |
| That, with position 0.2 | 24 | None | 1.93 | 4.39 |
| With position 0.1 | 24 | None | 1.44 | 5.01 |
| With a range of 3 logits, not 3.5 | 23 | None | 2.63 | 1.95 |
| **With position 0.15 to 0.3** | 24 | None | 1.74 | 3.63 |

Of 216 attacked findings, 29 had an error above 1.5 before, and 25 after. The largest is 3.8. On seed 404:

| Figure | Before | After |
|---|---|---|
| Lowest coverage with no attack | 0.60 | 1.00 |
| Largest gap in AUROC with no attack | 0.188 | 0.0035 |
| Largest trusted error | 1.70 | 0.82 |
| Largest provisional error | 3.41 | 3.17 |
| The same on `skill` and `digits` | 1.26 and 1.15 | 1.37 and 1.42 |

The goal of 1.5 is still missed on four of seven populations. Honest sites' levels differ by about 3 logits, so a range that publishes them leaves colluders as much.
