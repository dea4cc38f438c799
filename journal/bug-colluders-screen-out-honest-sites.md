# Colluders made every honest site fail screening

## How it showed

A model that tested the teacher on a real cluster found it. On a finding whose 170 honest sites correlate with the truth at 0.22, 30 sites with identical two-valued scores took its coverage to 0.

## Cause

Identical votes moved the consensus more than the weak shared signal did. The screening then refitted only on the sites that had passed, which were the colluders.

## Fix

If the sites that pass lack the quorum, the rejected ones are screened alone, and count if they agree in a quorum. Any quorum has an honest majority.

## Cost

Such a finding needs a second screening, and the few honest sites that followed the colluders by chance are dropped with them.

## Test

`test_colluders_do_not_screen_out_the_honest_sites_of_a_weak_finding` in `tests/aggregation/test_raw_predictions.py` fails on release 0.3.0.
