# The scan missed colluders on images on which most sites abstain

**Found by:** a model that tested the teacher, with `Aggregator`.

**How it showed:** 15 of 100 sites added 3 logits to 100 added images, which at most 50 sites scored. The
scan limited nobody in 18 runs, and the first labels moved 1.6 to 2 times as far as a median. Added images
usually have their first release while few sites have accepted them.

**Cause:** An abstention had the deviation 0, which is the voters' mean. That lies between the colluders
and the honest voters, so the other sites seemed to scatter widely, and the group's separation was small.

**Fix:** In the loadings, an abstention has the deviation of the image's majority: the midpoint of the
shortest range with over half of its votes. Images without abstentions are unchanged. With 42 or 50 voters,
all 15 colluders are limited in 12 of 12 runs, and the labels move 0.4 to 0.5 times as far as a median.
No site was limited in 60 runs without an attack, half of them with families.

**Failed attempt:** The voters' median found nobody among 35 voters.

**Limits:** Among 35 voters, the colluders are found in 3 of 6 runs. A push on all added images, 9% of the
set, moves labels 1.0 to 1.25 times as far as a median. The scan mostly misses that even if all sites vote,
because it is not concentrated.

**Cost:** One more sort of the selected images' votes.

**Test:** `test_scan_limits_exactly_the_colluders_on_images_that_most_sites_have_not_accepted` in
`tests/aggregation/test_added_images.py`.
