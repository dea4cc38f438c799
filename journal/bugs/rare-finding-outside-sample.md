# A rare finding is lost if the sample has no positive

## How it showed

A model that tested the teacher on a real cluster found it. At a prevalence of 0.05%, a third of the findings of unanimous, confident sites had no label. The property test found a second form: flat sites that never saw the finding outvoted informed sites on positives outside the sample.

## Cause

Screening reads only the 2,000 sampled images. If they hold no positive, an informed site looks constant, or like one that never saw the finding.

## Fix

The wrong labels are fixed in two ways:

- If flat sites count, the guard on the raw votes raises a label to any score that clearly more than b sites give. It reads each cell's own votes, so it needs no positive in the sample. With 100 sites, that takes 23 of them, and 15 colluders cannot use it. That number falls by one for each flat site: in a first form, one flat site lowered it fully, and a model that tested it saw all labels rise by 0.6 logits.
- Informed sites with independent errors on their negatives fail screening if the sample has no positive. Flat sites no longer outvote more than b such sites, so the finding is withheld.

## What cannot be fixed

A finding on which every site is constant on the sample stays withheld. On the sample and on each negative, those uploads equal the uploads of sites that never trained and send zeros, which screening must drop. Only scores on other images, outside the pool, tell the two apart. The privacy derivation forbids those to change a site's category or another cell's tier. A larger `aggregation.sample_image_count` makes the case rarer.

## Cost

A flat finding is withheld if over b sites send noise on it. The statistics have one byte per site and finding for the flat sites.

## Test

`test_flat_sites_do_not_outvote_informed_ones_if_the_sample_has_no_positive` and seed 71014 of the property test, in `tests/aggregation/test_raw_predictions.py`, fail without the fix. `test_rare_finding_is_published_if_the_sample_has_no_positive` is an expected failure.
