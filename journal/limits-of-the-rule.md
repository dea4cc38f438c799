# Open limits of accuracy and privacy

The teacher must stay accurate while up to 15% of the sites are faulty, and must never reveal what one site said. The cases below break those promises, and are open bugs. The models that built and reviewed versions 2 to 4 of the rule found them. Each case has a strict expected failure, and at least one failed attempt. The [attempts](#attempts) that no other entry records are at the end.

The figures are the tests' own, on version 5 of the rule, with one seed and one secret each. `pytest --runxfail` prints them. The promises have no numbers, so a test's limit is the manual's goal where one exists. The limits marked with * were chosen for these tests.

## Accuracy

The tests are in `tests/aggregation/test_accuracy_limits.py`.

| Case and test | Result | Limit | Failed attempts |
|---|---|---|---|
| 30 colluders subtract 3 logits on a finding that 20 honest sites know: `test_provisional_labels_under_attack_...` | 3.1 times the error of publishing the prevalence | 1* | [Six limits on the range of levels](disputes-without-attack.md#designs), and [three changes of the shrinkage](provisional-levels.md#errors-without-reference-labels). The same uploads arise with the sides swapped, so only withholding or outside information helps |
| 15% add 0.15 logits while the sites distill: `test_small_offset_...` | A mean label of 1.37 times the prevalence after 100 rounds | 1.1 | [Group weights, and a median](#small-offsets). No estimate from one round's levels can meet the limit |
| 15% add 0.5 times an irrelevant feature: `test_teacher_ignores_a_feature_...` | A slope of 0.67, where the truth has 0 | 0.1* | [Lower weights for such a group](lock-in.md#the-cause) cut the tilt by under a third, and narrowed honest teachers to one feature. [Ten ideas](scattered-positives.md#what-failed) failed against colluders who stay near honest errors |
| The whole fault budget attacks 10,000 cells at their quorum: `test_no_trusted_label_at_its_quorum_...` | 29 trusted labels lie over 3 logits above every honest vote on a roster of 60; 34 on a roster of 20 with `min_contributors` of 5 | 0* | [Four radii of the support test](support-test.md#the-radius). A noisy count cannot separate the two sides with certainty. A lowered `min_contributors` [no longer raises the rate](bugs/lowered-quorum-has-no-support-test.md), unless the fault budget is under 4 |
| Calibrated honest sites that each see a third of the features: `test_calibrated_sites_...` | 0.69 times the prevalence after 12 rounds | 0.9 | [Matching the sites' mean probability](combining-version-4.md#what-failed), and [a lift in every round](lock-in.md#the-lift-of-the-level), made other networks drift. So did [a prototype with stored state](bugs/rare-finding-understated.md) |
| Only 27 of 200 sites recognize the positives: `test_positives_that_only_specialists_...` | AUROC 0.54 | 0.8* | [Higher weights for groups and families](scattered-positives.md#what-failed) helped colluders. No fix from the uploads alone is possible, because 27 colluders can send the same votes on negatives |

## Privacy

The tests are in `tests/privacy/test_privacy_limits.py`. The first and the last run a reader. The others show that a bound is useless or that a premise of its proof is false, and recover no score.

| Case and test | Result | Limit | Failed attempts |
|---|---|---|---|
| A site leaves, and a reader regresses the change after 8 versions on the images' features: `test_no_departure_...` | The worst of 12 departures has an R² of 0.60 among 12 sites, and 0.28 among 40 | 0.15 | [Seven designs of the weights](privacy.md#long-windows), and [more noise](privacy.md#departures). [A gate that batches events](#a-gate-for-departures). The worst case at 600 sites is [a family's shared error](#the-worst-site-of-600) |
| 12 sites, or a year of hourly versions: `test_every_score_has_an_epsilon_...` | Epsilon 87 for version 1; 395 for the year | 10* | [Five other schemes](privacy.md#what-the-prototype-showed), as prototypes. Noise that grows with time bounds the loss, at 53 times the noise after a year. [More noise, and another median,](#twelve-sites) for 12 sites |
| A score in the secret pool: `test_one_score_in_the_pool_...` | It changes the site's calibration, which has no noise | No change | [Noise on the sampled votes](#noise-before-the-analysis-or-the-scan) |
| An extreme score on a range image: `test_one_score_on_a_range_image_...` | It changes 1,993 of the block's 2,048 votes | 1 | [A fixed grid and coarser ranges](vote-encoding.md#a-bound-for-the-range-images). That entry shows that no encoder without a secret can fix it. [A private quantile](#a-private-range) with a site's key |
| A score at the collusion scan's threshold: `test_one_score_outside_the_pool_...` | It decides whether 15 sites are limited or none | No change | [A keyed jitter of the threshold](privacy.md#the-collusion-audit-reads-outside-the-pool) did not cover which sites are named. [Noise on the scanned votes](#noise-before-the-analysis-or-the-scan) |
| Colluders leave a site's vote to decide whether a label is withheld: `test_withheld_labels_...` | All 200 guesses of its abstentions are right | 75%* | [A secret threshold for each cell](#a-secret-threshold) |

## Variants without a test of their own

These share a cause with a row above: findings that colluders have withheld as `disputed`; pushes on at most 8 images, among precise sites, or behind a [small shared error](bugs/hidden-push-raises-level.md); scaled or scattered votes; an attack after a limit expires or while the scan is skipped; the flat teacher at a small private share; small rosters that lose positives; the readers of hundreds of versions; and locating the pool from site categories.

## Attempts

Each was a prototype on version 5 of the rule, with one seed and one secret unless stated.

### Small offsets

| The typical site's level | Mean label over the prevalence |
|---|---|
| The product's biweight mean | 1.37 |
| The same with the weights by group | 1.35 |
| A median | 1.38 |

The weights cannot help: calibration removes an offset before the groups are sought, so the colluders had full weight in each of the last 20 rounds.

No other estimate from one round's levels can do much better. The honest levels deviate by s = 0.09 logits. With 15% faulty sites, the same levels arise from two honest means that are 0.44 s apart, so every estimate is off by 0.22 s = 0.02 logits for one of them. Distillation multiplies that by about 20, to 0.4 logits. A history of each site's level would not help against colluders who have their offset from the start. Reference labels or a larger private share would.

### A gate for departures

The gate publishes only once the clipped mean of 2,000 images has moved by ten sites' worth since the last version. The network and the reader are those of the test, at 40 sites. Colluders alternate a push of 2 deviations, along a pattern that the reader's features lack.

| Gate | Colluders | Rounds published, of 24 | R² of 12 departures: mean, worst |
|---|---|---|---|
| None | 0 | 24 | 0.16, 0.34 |
| Ten sites | 0 | 1 | 0, 0 |
| Ten sites | 3 | 24 | 0.18, 0.38 |
| Ten sites | 6 | 24 | 0.19, 0.38 |

Half of the fault budget holds it open. The whole budget moves 22 sites' worth, so a gate that it cannot open would hold over half a deviation of change on every image. Even at ten sites, it never published a unanimous change of 3 logits on 20 images, or of 0.1 logits on all.

### Repeated absences

A site that is absent in every second block of 4 rounds leaks more than one that leaves, because the reader averages the muting away. Over 128 versions and for three sites each, a regression reached these R²:

| Sites | One departure | 16 absences |
|---|---|---|
| 40 | 0.12, 0.01, 0.07 | 0.56, 0.06, 0.56 |
| 200 | 0.08, 0.09, 0.06 | 0.22, 0.15, 0.30 |

So an operator who can suspend and resume a site at will has more than one departure's leak. Those commands [need the cluster key](../docs/privacy.md#what-needs-the-cluster-key). A site's own regular absences keep this leak: `test_regular_absences_...` recovers an R² of 0.22 from six absences among 40 sites.

### The worst site of 600

Under version 4 the worst site's leak [rose from 0.25 to 0.7](combining-version-4.md#privacy). We repeated the benchmark's missed upload whose site deviates most, 2.7 times the median, on 1,000,000 images and after 14 versions. The reader subtracts two consecutive versions.

| Rule | R² with the event | Without it | Step |
|---|---|---|---|
| Version 3 | 0.19 | 0.11 | 8 |
| Version 5 | 0.52 | 0.00 | 36 |
| Version 5 without group weights and families | 0.04 | 0.00 | 36 |

The cause is the limit on families. The site belongs to a family of about 42, whose shared error has an R² of 0.76 with the site's deviation. The search finds that family only in some rounds: 8 of the 14 before the event. Each switch moves the teacher along the shared error. After the event the family was limited, and in the control run it was not, which the benchmark counts as a leak. The change between two versions was ten times as large as under version 3, whose step was 4.5 times as short and whose limit only clipped. The deleted weights by skill are not the cause: the site had 3.2 times the mean site's share of the variance under version 3, and 3.4 times now.

So the reader recovers what 42 sites share, and can do so without any event. It learns little else of the site, and the switch is no reliable sign of who was absent. Nothing was changed: the only remedies are to drop the limit, which lets colluders pose as a family, or to store the families between rounds. Neither would stop the muting from revealing it: in `test_teachers_do_not_reveal_the_error_...`, 10 of 40 sites share an error, and the first principal component of 48 versions has an R² of 0.35 with it.

### Twelve sites

An epsilon of 10 for version 1 needs a `noise_sigma_logits` of 9.9 instead of 1.92, and then a week has 42. The figures are from `accuracy.py open-loop --quick --group 12-sites --sites 60 --findings 3`, on `records` and `cohorts`. An error above 1 is worse than no teacher.

| Noise | Version 1's AUROC below the mean | Error without an attack | Worst error under attack |
|---|---|---|---|
| 1.92 | 0.017, 0.018 | 0.69, 0.74 | 1.2, 1.6 |
| 9.9 | 0.050, 0.079 | 1.27, 1.66 | 10.2, 4.7 |

An epsilon of 10 for a week needs 31, and 14% of the trusted labels of honest sites then contradicted their votes. A median by the exponential mechanism, with an epsilon of 5 for each of the two first releases, had only 0.01% such labels with one faulty site. But that spends everything on version 1, and at an epsilon of 1, which buys ten releases, it had 44%.

### Noise before the analysis or the scan

Gaussian noise on each vote makes all that follows post-processing, so it would remove either condition of the proof. The epsilon is that of one round, for a score anywhere on the code's 18 logits. 200 sites deviate by 0.7 logits, and 30 add 3 logits to 40 images.

| Noise in logits | Epsilon | Colluders that the noisy scan limits | Error of the labels with a noisy sample, in logits |
|---|---|---|---|
| 0 | None | 30 | 0.19 |
| 1 | 247 | 30 | 0.23 |
| 2 | 83 | 0 | 0.88 |
| 8 | 13 | 0 | 0.86 |
| 16 | 5.6 | 0 | All withheld |

Both stop working long before the bound is useful. Noise on the scan's statistics instead would need a sensitivity for its iterative search, which we could not derive. No scan can pass the test as it stands: single scores lead from an upload without an attack to one with it, so with a fixed secret one of them changes the decision.

### A private range

With random bits from a site's key, the exponential mechanism can choose each end of a block's range from all its 8,192 scores. Every upload then spends that epsilon twice, on every score. The scores are normal with a deviation of 1.5 logits; 500 trials each.

| Epsilon of one end | Rho of a year of hourly uploads | Upper ends that are off by over 1 logit |
|---|---|---|
| 0.3 | 197 | 0 |
| 0.1 | 22 | 14% |
| 0.028 | 1.7 | 65% |

The last row already doubles the yearly rho of a label with 480 votes. A usable range would cost all scores their bound, to give a weak one to the 0.07% that have none.

### A secret threshold

Each cell needed `min_contributors` plus a secret number from 0 to 3, fixed for all rounds, since colluders could average fresh ones. The test's reader fell from 100% to 63%. But colluders can vary their own count to find where each label appears. After four such rounds with the site and four without it, all 200 guesses were right again. The threshold also withholds up to three quarters of the labels that have exactly `min_contributors` votes, so it was not kept.
