# Colluders made every honest site fail screening

## How it showed

A model that tested the teacher on a real cluster found it. On a finding whose 170 honest sites correlate with the truth at 0.22, 30 sites with identical two-valued scores took its coverage to 0.

## Cause

Identical votes moved the consensus more than the weak shared signal did. The screening then refitted only on the sites that had passed, which were the colluders.

## Failed attempts

If the sites that passed lacked the quorum, the rejected ones were screened alone, and counted if they agreed in a quorum. That restored the coverage. A model that reviewed the change then showed that it replaced 40 informed sites by 60 that never saw the finding and weakly share an unrelated feature. All positives were trusted at 0.001.

With at most b informed sites, the uploads of that case cannot be told from those of the attack. A wrong trusted label is worse than a withheld one, so the change was undone, and the bug is open.

A second attempt screened the rejected sites alone only if at most b of the passing sites correlate with their consensus at over 0.5, so that all of those could be faulty. It restored the coverage under both attacks, at correlations of 0.85 and 0.89 with the truth, and kept the 40 informed sites. It failed with 30 informed sites of 200, where the other 170 correlate with an unrelated feature at 0.16 or 0.19. The product publishes no trusted label there, and the attempt trusted all positives at 0.02.

No rule can serve both cases. The 30 colluders can send exactly the informed sites' votes, and the 170 sites' votes are the same whether their weak feature is the finding or not. So a rule that keeps the weak finding's trusted labels also publishes the unrelated feature for a finding that few sites know. Only outside information, such as a roster, can tell the cases apart.

## Test

`test_colluders_do_not_screen_out_the_honest_sites_of_a_weak_finding` in `tests/aggregation/test_raw_predictions.py` is an expected failure. `test_sites_that_follow_an_unrelated_feature_do_not_replace_informed_ones` fails with the attempt.
