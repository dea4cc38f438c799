# A shared fallback score hid the sites' biases

## How it showed

A model that tested the calibration found it. Of 100 sites, 40 had a bias of 4 logits, and all scored 30% of the images at 0.5 instead of abstaining. Fifteen colluders flipped 33 of 120 positives.

## Cause

A bias is a mean over the images, weighted by p (1 - p). The fallback images had the largest weight and no bias, so they halved it. The biased sites and the colluders were then a majority.

## Fix

`shared_images.py` recognizes a fallback score: most images on which the sites agree have one median, and the sites differ on most other images, including some that are no clear negatives. The fallback images get the least weight in the biases and the alignment, and none in the scales. The [guard on the uncalibrated votes](biases-split-unanimous-votes.md) keeps their labels.

| Images with the fallback score | Flipped positives under the first attempt | Now |
|---|---|---|
| 30% | 5% | 1.6% |
| 60% | 99% | 0.4% |
| 93% | 100% | 0 |

Each figure is the mean of three seeds and four versions.

## Failed attempts

The first attempt dropped every image with agreement from the biases, if those were a minority. It missed more frequent fallbacks, and helped to [move unanimous votes](wide-window-loosens-guard.md). Recognizing the score, but correcting only the biases, left 9% and 38% in the last two rows.

## Cost

The fallback images' own labels are up to 0.3 logits off on average. A score on over 97% of the images is not recognized, because the other sampled images are too few to measure a bias.

## Test

`test_images_with_a_fallback_score_do_not_restore_real_biases` in `tests/aggregation/test_raw_predictions.py` fails without the fix.
