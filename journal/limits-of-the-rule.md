# Open limits of accuracy and privacy

The teacher must stay accurate while up to 15% of the sites are faulty, and must never reveal what one site said. The cases below break those promises, and are open bugs. The models that built and reviewed versions 2 to 4 of the rule found them. No new remedy was tried for this entry: it gives each case a strict expected failure, and cites the earlier attempts.

The figures are the tests' own, on version 5 of the rule, with one seed and one secret each. `pytest --runxfail` prints them. The promises have no numbers, so a test's limit is the manual's goal where one exists. The limits marked with * were chosen for these tests.

## Accuracy

The tests are in `tests/aggregation/test_accuracy_limits.py`.

| Case and test | Result | Limit | Failed attempts |
|---|---|---|---|
| 30 colluders subtract 3 logits on a finding that 20 honest sites know: `test_provisional_labels_under_attack_...` | 3.1 times the error of publishing the prevalence | 1* | [Six limits on the range of levels](disputes-without-attack.md#designs), and [three changes of the shrinkage](provisional-levels.md#errors-without-reference-labels). The same uploads arise with the sides swapped, so only withholding or outside information helps |
| 15% add 0.15 logits while the sites distill: `test_small_offset_...` | A mean label of 1.37 times the prevalence after 100 rounds | 1.1 | **None.** [A review](review-of-rule-4.md#attacks) measured it, and noted that the typical site is chosen without the group weights |
| A push behind a shared error, among sites that memorize the teacher: `test_hidden_push_...` | 2.25 times the prevalence after 300 rounds, and 1.87 after 200 | 1.5* | [A limit on light families, and a lower floor on the weights](review-of-converged-rule.md#a-hidden-push-exceeds-a-medians-worst). Both were judged by the targets' shift, and **neither by the mean label** |
| 15% add 0.5 times an irrelevant feature: `test_teacher_ignores_a_feature_...` | A slope of 0.67, where the truth has 0 | 0.1* | [Lower weights for such a group](lock-in.md#the-cause) cut the tilt by under a third, and narrowed honest teachers to one feature. [Ten ideas](scattered-positives.md#what-failed) failed against colluders who stay near honest errors |
| An attack on 100 added images: `test_attack_on_added_images_...` | 1.66 times a median's shift | 0.5 | **None** for a scan before every first release. [Two cheaper designs](group-limits.md#version-1) were rejected for version 1 by reasoning |
| The whole fault budget attacks 10,000 cells at their quorum: `test_no_trusted_label_at_its_quorum_...` | 28 trusted labels lie over 3 logits above every honest vote on a roster of 60; 3,407 on a roster of 20 with `min_contributors` of 5 | 0* | [Four radii of the support test](support-test.md#the-radius). A noisy count cannot separate the two sides with certainty. **None** for a lowered `min_contributors` |
| Calibrated honest sites that each see a third of the features: `test_calibrated_sites_...` | 0.69 times the prevalence after 12 rounds | 0.9 | [Matching the sites' mean probability](combining-version-4.md#what-failed), and [a lift in every round](lock-in.md#the-lift-of-the-level), made other networks drift. Two designs with stored state were rejected by reasoning alone |
| Only 27 of 200 sites recognize the positives: `test_positives_that_only_specialists_...` | AUROC 0.54 | 0.8* | [Higher weights for groups and families](scattered-positives.md#what-failed) helped colluders. No fix from the uploads alone is possible, because 27 colluders can send the same votes on negatives |

## Privacy

The tests are in `tests/privacy/test_privacy_limits.py`. The first and the last run a reader. The others show that a bound is useless or that a premise of its proof is false, and recover no score.

| Case and test | Result | Limit | Failed attempts |
|---|---|---|---|
| A site leaves, and a reader regresses the change after 8 versions on the images' features: `test_no_departure_...` | The worst of 12 departures has an R² of 0.60 among 12 sites, and 0.28 among 40 | 0.15 | [Seven designs of the weights](privacy.md#long-windows), and [more noise](privacy.md#departures). The gate that batches events is **untried,** and the rise of the worst site's leak [at 600 sites](combining-version-4.md#privacy) is unexplained |
| 12 sites, or a year of hourly versions: `test_every_score_has_an_epsilon_...` | Epsilon 87 for version 1; 395 for the year | 10* | [Five other schemes](privacy.md#what-the-prototype-showed), as prototypes. Noise that grows with time bounds the loss, at 53 times the noise after a year. **None** specific to 12 sites |
| A score in the secret pool: `test_one_score_in_the_pool_...` | It changes the site's calibration, which has no noise | No change | **None** for noisy site statistics |
| An extreme score on a range image: `test_one_score_on_a_range_image_...` | It changes 1,993 of the block's 2,048 votes | 1 | [A fixed grid and coarser ranges](vote-encoding.md#a-bound-for-the-range-images). That entry shows that no encoder without a secret can fix it; one with a site's key was not built |
| A score at the collusion scan's threshold: `test_one_score_outside_the_pool_...` | It decides whether 15 sites are limited or none | No change | [A keyed jitter of the threshold](privacy.md#the-collusion-audit-reads-outside-the-pool) did not cover which sites are named. **None** for a private search |
| Colluders leave a site's vote to decide whether a label is withheld: `test_withheld_labels_...` | All 200 guesses of its abstentions are right | 75%* | **None.** An exact threshold always has this leak. A noisy one above `min_contributors` would reduce it, and withhold more labels |

## Variants without a test of their own

These share a cause with a row above: findings that colluders have withheld as `disputed`; pushes on at most 8 images or among precise sites; scaled or scattered votes; an attack after a limit expires or while the scan is skipped; the flat teacher at a small private share; small rosters that lose positives; the readers of hundreds of versions; and locating the pool from site categories.
