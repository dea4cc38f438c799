# Calibration erased the difference between image types

## How it showed

A model that tested the teacher on a real cluster found it. 55 sites scored only adult images and 45 only paediatric ones. A median vote of 0.0009 got the label 0.126.

## Cause

Calibration took a site's own mean for its bias and its own deviation for its scale, although both depend on which images it scored. The alignment then extrapolated each site's regression line to images that the site had not scored.

## Fix

`shared_images.py` measures a site's level and scale against the uncalibrated median vote on the same images, and then against the median site among those images' voters. Only images with a cell's quorum count, so that faulty sites do not control the reference. Sites that share no image do not change each other. The alignment uses the same reference.

## Failed and rejected attempts

The first version subtracted one median bias over all sites. With 0/1 answers, a mean lies below the median on positives and above it on negatives, so the sites of one type were shifted by 4 logits. The property test found that.

The second version measured a rare finding's bias on its negatives, and applied it to all scores. A model that reviewed it showed a new attack: honest sites scored negatives at -10 or -5 and agreed on 0.88 for positives, and 15 colluders took those labels to 0.3. A site's correction now decays to 8 codes beyond the scores that measured it. `test_biases_on_the_negatives_do_not_move_rare_scores_on_which_the_sites_agree` fails without that. Raising the cap on the importances instead made rarer findings worse.

If the negatives spread by over 1 logit, colluders could still raise unanimous votes; [a guard on the raw votes](biases-split-unanimous-votes.md) now bounds that.

Release 0.3.0 also removed a bias that most voters of one type share, and this rule does not. If most voters of one type share a bias of 3 logits, equal negatives get 0.03 and 0.16, although 30 other sites score both types. A prototype that alternated ten times between the sites' biases and the images' centers removed that difference. But 15 colluders who alone scored both types then moved the types 5 logits apart, and 1,914 of 4,000 labels were wrong, against none without it. It was rejected. No variant can be right, even with more such sites than the fault budget. The same uploads arise if that type has more disease, its 35 specialists see it, and the 30 others miss it. Removing the difference then puts the labels 3 logits below the truth and below most honest votes, which is this entry's bug. So the labels follow the raw majority, and `test_image_type_keeps_the_level_of_most_of_its_voters` checks that. `test_sites_that_score_both_image_types_correct_a_biased_majority_of_one_type` demands the opposite of the same uploads, and is an expected failure.

## Cost

The analysis makes a few more passes over the sample; [version 5 of the rule](../combining-version-5.md) has the time. Two groups without shared images keep a real difference in their biases, which no rule can see.

## Test

`test_image_types_keep_their_levels_and_scales_if_sites_abstain_by_type` in `tests/aggregation/test_raw_predictions.py` fails on release 0.3.0.
