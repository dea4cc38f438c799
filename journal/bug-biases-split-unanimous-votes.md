# Calibration split votes on which all honest sites agreed

## How it showed

A model that worked on version 5 of the rule found it with `Aggregator`. Half of the honest sites scored negatives near logit -10 and half near -5, with a spread of over 1 logit, and all scored 2% of the images at 0.12. Fifteen colluders of 100 sites raised those labels to about 0.7, where release 0.3.0 gave 0.29. Nearby populations failed on both rules, in both directions, and some without any colluder.

## Cause

A site's bias is measured mostly on its negatives. Removing it moved one group's votes on the rare images by several logits, and that group and the colluders were a majority. The limits on a correction came from the spread of the scores, so they grew with it. Nothing compared a correction with the votes that it was applied to.

## Fix

`overcorrection.py` looks for a sampled image on which the uncalibrated votes agree and the calibrated ones have left that value. If there is one, every table of the finding gets a fixed limit for that round: 1 logit, except within the tails below 0.04 and above 0.96.

In 150 random populations of this kind, none of which was used for the fix, more than one label was wrong in 69 with release 0.3.0, in 32 before the fix, and in none after it. They varied both groups' levels, the spread, the rare score, the prevalence (0.4% to 20%) and the attack's direction. On the seed of the test, the worse of two versions gives the votes of 0.12 a median label of 0.42 with release 0.3.0, 0.56 before the fix, and 0.28 after it.

## Failed and rejected attempts

The first attempt applied the fixed limit always. It removed the same wrong labels, but left real biases of over 1 logit in the votes. Five tests of the analysis failed: colluders kept 0.28 of their weight against a limit of 0.2, and a false level moved provisional labels further. With site biases that deviate by 3 logits, the labels' error rose from 0.10 to 0.18 logits. With the fix it is 0.10.

A shorter radius or a faster decay was not tried again. At a spread of 2 the rare scores lie among one group's negatives, so no radius separates them.

## Cost

The statistics have one more byte per site and finding, and the analysis makes eight more passes over the sample. The test reads only the sample and public inputs, and its result selects a table that is applied before the clip, so the privacy loss is the same.

The test keeps no state. In a round whose sample holds no such image, the old error returns; that is an expected failure.

## Test

`test_biases_on_the_negatives_do_not_move_rare_scores_on_which_the_sites_agree` in `tests/aggregation/test_raw_predictions.py` fails without the fix.
