# A few shared images set the specialists' scale

## How it showed

A model that tested release 0.5.0 on a real cluster found it. Twenty of 100 sites scored only one image type. Fifteen colluders voted plausibly on 25 similar negatives of that type, and with 0.99 on four others. Those four got trusted labels of 0.99, where no honest vote exceeded 0.1. Without any attack, one shared image made up to 85% of a finding's provisional labels wrong.

## Cause

A site was calibrated on its sampled images with a quorum, however few and however similar. Equal 4-bit votes on them gave a deviation of 0, and the gain had no bound. The guard on calibrated votes overrode the one on uncalibrated votes, and the support test read only calibrated votes, so nothing later could notice. The alignment selected its images in the same way.

## Fix

- `aggregation/coverage.py` has the one precondition. A level needs 16 images. A scale also needs half of the site's whole deviation on them, because colluders can supply any number of similar negatives. Otherwise the votes keep their values.
- No site is stretched beyond the median site's deviation.
- The guard on uncalibrated votes has priority, and the support test also counts those votes, within a radius that is 14 codes longer. The noiseless guarantee now holds for the uncalibrated honest votes, under any calibration.

## What failed

- **A constant bound on the gain,** of 4 or 8. A site with a tenth of the typical scale stayed too flat with 4. With either, the scan no longer found colluders whose scores spanned less than one code.
- **The precondition alone.** In one of 240 generated networks, specialists with hard labels still got a bias of 7 logits, and an image that all 25 scored 0 had a trusted label of 0.29. The last item of the fix removed that.
- **The spread test for the level too** was rejected without a run: colluders could opt out of their bias's removal with extreme votes on uncovered images.
- **A noisy guarantee on the uncalibrated votes alone.** With every vote miscalibrated by 40 or 150 codes, a window of 5 to 14 codes, and exactly the vote count that needs no test, up to 7% of the attacked labels exceeded four widths. The manual therefore states the noisy bound for both ranges together.

## Cost

Specialists who share no image with a quorum are no longer calibrated among themselves. [Version 7](../combining-version-7.md) has the benchmarks.

## Test

`tests/aggregation/test_coverage.py`, `test_trusted_label_stays_near_the_raw_honest_votes_for_any_calibration` in `test_release.py`, and seed 223 of `test_generated_networks.py` fail on 0.5.0. The first version of the attack's test passed there: its similar images lay in different blocks, which have different 4-bit levels.
