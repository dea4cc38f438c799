# A rare finding is lost if the sample has no positive

## How it showed

A model that tested the teacher on a real cluster found it. At a prevalence of 0.05%, a third of the findings of unanimous, confident sites had no label. The property test found a second form: flat sites that never saw the finding outvoted informed sites on positives outside the sample.

## Cause

Screening reads only the 2,000 sampled images. If they hold no positive, an informed site looks constant, or like one that never saw the finding.

## Fix

None; the bug is open. A larger `aggregation.sample_image_count` makes it rarer.

## Failed and rejected attempts

Both options were rejected by reasoning, and not built. Screening on all images would let any score change the site statistics, which the privacy derivation excludes. Counting constant sites would publish their zeros as trusted labels wherever they are a majority.

## Test

`test_rare_finding_is_published_if_the_sample_has_no_positive` in `tests/aggregation/test_raw_predictions.py` is an expected failure. So is the test after it.
