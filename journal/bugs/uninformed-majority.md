# Sites that never saw a finding outvoted those that know it

## How it showed

A model that tested the teacher on a real cluster found it. 48 sites voted 0.89 on the positives, with a quorum of 46. The other 52 reported a flat 0.0003, and the label was 0.0027.

## Cause

The flat sites were dropped only if neither kind had the quorum. As a majority, they also made the consensus against which the informed sites were screened.

## Fix

The informed sites are screened alone, and only they count if they have the quorum. With 40 informed sites the labels were as wrong, so flat sites also never outvote more than b informed ones, of which at least one is honest. The finding is then provisional.

## Failed attempts

A model that reviewed the first fix found two gaps. It compared the informed sites only with the flat ones, so 35 flat sites and 15 colluders still outvoted 40. And it took sites with flat negatives for uninformed even if they shared a confident positive, so 16 varied sites removed every label of 84 such sites.

## Cost

A finding can lose its trusted tier if over b sites, but fewer than a quorum, have scores that are not flat. Up to b informed sites are still outvoted, and no rule can change that: b colluders can send the same uploads beside honest sites for which the finding is absent. Following them would publish their labels, and withholding would give them a veto. [Another entry](rare-finding-outside-sample.md) covers positives that the sample lacks.

## Test

`test_sites_that_never_saw_a_finding_do_not_outvote_those_that_know_it` in `tests/aggregation/test_raw_predictions.py` fails on release 0.3.0.
