# Calibration split votes on which all honest sites agreed

## How it showed

A model that worked on version 5 of the rule found it with `Aggregator`. Half of the honest sites scored negatives near logit -10 and half near -5, with a spread of over 1 logit, and all scored 2% of the images at 0.12. Fifteen colluders of 100 sites raised those labels to about 0.7, where release 0.3.0 gave 0.29. Nearby populations failed on both rules, in both directions, and some without any colluder.

## Cause

A site's bias is measured mostly on its negatives. Removing it moved one group's votes on the rare images by several logits, and that group and the colluders were a majority. The limits on a correction came from the spread of the scores, so they grew with it. Nothing compared a correction with the votes that it was applied to.

## Fix

`overcorrection.py` counts the sampled images on which the uncalibrated votes agree and the calibrated ones have left that value. If they outnumber the images on which a limit would split the calibrated votes, every table of the finding gets a fixed limit for that round: 1 logit, except within the tails below 0.04 and above 0.96.

In 150 random populations of this kind, none of which was used for the fix, more than one label was wrong in 69 with release 0.3.0, in 32 before the fix, and in 22 after it. They varied both groups' levels, the spread, the rare score, the prevalence (0.4% to 20%) and the attack's direction. On the seed of the test, the worse of two versions gives the votes of 0.12 a median label of 0.42 with release 0.3.0, 0.56 before the fix, and 0.28 after it.

## Failed and rejected attempts

The first attempt applied the fixed limit always. It removed the same wrong labels, but left real biases of over 1 logit in the votes. Five tests of the analysis failed: colluders kept 0.28 of their weight against a limit of 0.2, and a false level moved provisional labels further. With site biases that deviate by 3 logits, the labels' error rose from 0.10 to 0.18 logits.

The second attempt applied the limit if any one sampled image contradicted the calibration. None of the 150 populations then failed, but a model that tested it on a real node found a worse bug. With 40 sites that had a real bias of 4 logits, one image that all sites scored 0.5 let colluders flip 139 labels, for 160 positives. Six such images flipped up to 147 without any faulty site. The comparison with raw predictions missed that, because biased votes widen its range. `test_images_with_a_fallback_score_do_not_restore_real_biases` fails on that attempt.

A shorter radius or a faster decay was not tried again. At a spread of 2 the rare scores lie among one group's negatives, so no radius separates them.

## Cost

The statistics have one more byte per site and finding, and the analysis makes nine to eleven more passes over the sample. The test reads only the sample and public inputs, and its result selects a table that is applied before the clip, so the privacy loss is the same.

One table per site cannot serve both kinds of image, so the rarer kind keeps its error. The test also keeps no state, and can switch between rounds. Three forms are expected failures:

- The sample holds none of the unanimous images.
- They are fewer than the high-scoring negatives: from a spread of 1.1 at a prevalence of 0.3%, and from 1.4 at 2%.
- With a real bias, 30% of the images have a fallback score. Colluders then flip 111 labels, against 50 before the fix.

## Test

`test_biases_on_the_negatives_do_not_move_rare_scores_on_which_the_sites_agree` in `tests/aggregation/test_raw_predictions.py` fails without the fix.
