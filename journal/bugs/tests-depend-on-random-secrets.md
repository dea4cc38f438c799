# Tests failed now and then, because each cluster drew a random secret

**Found by** a run of `.ci/run`, in which the set-up of `tests/upgrade/test_release_0_2.py` failed: release 0.2.0 had withheld one more label than `check_labels` expects.

**Cause.** The upgrade tests give 40 images exactly 30 votes, to show that every upload counts once. With 41 sites and the default noise, a cell with 30 votes must pass the noisy support test before it is trusted. `Aggregator` with random secrets left one such cell provisional in version 1 for 7 of 150 secrets on 0.2.0, and for 7 of 100 on the current rule. That is the rule's documented behaviour, so the tests' expectation was wrong. Two other tests had failed earlier on an unlucky secret.

**Fix.** The upgrade tests set `aggregation.noise_sigma_logits` to 10, at which 30 votes need no support test. Their assertions are unchanged. No label was then withheld for 300 secrets on 0.2.0, 250 on 0.3.0 and 200 on the current rule.

For the whole kind, `tests/seeded_secrets.py` derives the secrets of `Aggregator`, of `LocalCluster` and of in-process clusters from the test's ID. No seed was chosen for its result.

**Cost.** Repeated runs of those tests no longer sample new noise. The fault suite, the tutorial and key rotations still use random secrets.
