# Uploads on another proxy set stopped counting, and the kept images lost their labels

**Found by:** models that tested the teacher and the server's fixes.

**How it showed:** A version had no label on the kept images after a twentyfold growth while round 1
was open, after a withdrawal of 90% that the sites accepted before its first round, and, for a finding
that the sites score on half of the images, after a permitted sixfold growth. The status blamed
`abstentions` for the withdrawal, and for every gap of a proxy set once the sites had accepted it.

**Cause:** Both screenings required votes on an eighth of the whole sample, also from an upload whose
proxy set lacks most of it. The status read the sites' current acceptance, and only earlier sets.

**Fix:** The commit of an upload records the scored set, and its share of the round's images. That is
the body's set or the site's accepted set, whichever has fewer of those images, because the SDK converts
its scores. Both screenings multiply the eighth by this share, and the status reads the record. The
share depends on no score and no secret, so the privacy derivation is unchanged, and every node reads
the same value. The limit on growth now also applies before the first version, at 48 times.

A model that tested this fix found two gaps. `Aggregator` could not take the shares, and uploads that
0.3.0 had saved kept the old threshold. `combine_round` now has `image_shares`, and the migration
records the accepted set of each unpublished upload. It reads no image keys, so it overestimates the
share if an update both added and withdrew images. `tests/upgrade/test_proxy_set_upgrade.py` tests it.

**Still open:** A share under 1/16 counts as 1/16. So a site needs votes on 1/128 of the sample, and a
withdrawal that keeps less withholds the labels for the one round in which sites upload on it early.
A withdrawal cannot be refused, as a growth is.

**Failed attempt:** No lower bound at all. With 60 sites, 20,000 images, two prevalences and eight
seeds, the whole finding was still withheld in 3 of 8 runs if about 3 kept images were sampled, and in 1
of 8 with 6. The other runs had a mean error of 0.42 to 0.49 logits, against 0.32 with 15 sampled images
and 0.25 to 0.30 with 250. A sample of the kept images alone would add them all to the secret pool,
which has no privacy bound, and an open round's sample is already stored with its uploads.

**Second failed attempt:** Neither screening nor calibration for such a round. With 100 sites and 10 of
20,000 images kept, the finding was still withheld in 4 of 8 runs. If 54 sites had never seen the finding,
all 112 published positives of the runs with 10, 40 and 100 kept images were wrong and trusted. Only the
sample may tell such sites apart without noise, so without sampled votes, withholding is the safe result.

**Cost:** Two more fields in an upload's record, and `image_shares` in a round's inputs, which a replay
needs. A site on another set can be calibrated on 16 sampled images instead of 250.

**Tests:** `tests/admin/test_proxy_set_gaps.py`, from `test_large_growth_in_the_first_round_keeps_the_labels`
on. The withdrawal that keeps 2 of 300 images is expected to fail.
