# Images without a vote flattened a provisional finding

## How it showed

A model that tested the teacher on a real cluster found it. After 1,500 images were added to 4,000, the provisional labels of the kept positives fell from 0.89 to 0.15.

## Cause

The bisection takes an image without votes to the highest code. The limits on a provisional finding's confidence read those centers, and lowered the real labels to make room for them. The bound on the prevalence had the same input.

## Fix

Both read only the covered images, and the bound also skips reference images with fewer votes than those.

## Cost

None.

## Test

`test_images_without_a_vote_change_no_provisional_label` in `tests/aggregation/test_raw_predictions.py` fails on release 0.3.0.
