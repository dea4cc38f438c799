# A lowered `min_contributors` switched the support test off

## How it showed

A model that reviewed version 4 of the rule found it. With `min_contributors` of 5 and the default noise, the fault budget attacked cells at their quorum on rosters of 10 to 30 among 600 sites. A third of those cells got a trusted label over 3 logits above every honest vote.

## Cause

The [support test](../support-test.md) was omitted whenever the quorum was below b + 16, so that a tiny network with too much noise still gets trusted labels. That also covered small rosters, whose budget is up to 40% of their votes.

## Fix

The test is now omitted only if the budget is also below the noise's standard deviation, which is 4 votes by default. It replaces another pass as before, so the privacy loss is unchanged. Default settings and those of `cluster init --sites` always had the test, and publish the same bytes.

| Voters | b | Far labels at the quorum, before and after | Trusted share of unanimous cells in versions 1, 8 and 24 |
|---|---|---|---|
| A roster of 10 | 4 | 33%, 0.35% | 19%, 19%, 19% |
| A roster of 15 | 6 | 33%, 0.38% | 45%, 46%, 48% |
| A roster of 20 | 7 | 33%, 0.15% | 81%, 86%, 92% |
| A roster of 30 | 9 | 33%, 0.35% | 99.8%, 100%, 100% |
| A network of 40, with `min_contributors` of 16 | 6 | 0, 0 | 100% |

Each row is one run with 4,000 attacked cells. The rate is now that of the default settings, which stays an [open limit](../limits-of-the-rule.md).

## What stays open

Among 12 sites with `min_contributors` of 5 and the default noise, the budget is 2, and 32% of the attacked cells at their quorum are trusted far from the honest votes. A prototype that always applies the test lowered that to 0.3%. But it also kept 47% of the unanimous cells provisional in version 1, and would change every small network that has kept the default noise. Without any attack, 4, 6 and 8 sites kept only 4%, 11% and 17% of their trusted labels with it, and 10%, 3% and 2% of those were still wrong, against 27%, 14% and 8%. So it would nearly empty such teachers without making them right, and has not been adopted. `cluster init --sites` lowers the noise, and keeps the test. `test_12_sites_with_the_default_noise_keep_99_percent_of_attacked_labels_near` is an expected failure.

## Test

`test_lowered_min_contributors_keeps_99_percent_of_attacked_labels_near` in `tests/aggregation/test_accuracy_limits.py`.

## Cost

The last column was 100% before. The other cells are now provisional: a unanimous roster of 10 differs from an attacked one by only 1.5 deviations of the noise. Such a network needs less noise or larger rosters.
