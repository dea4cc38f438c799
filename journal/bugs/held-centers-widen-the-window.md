# Held centers widened the window

## How it showed

A model that tested version 7 found it. 85 honest sites scored one of five image types each. After three honest rounds, 15 generalists added a constant 5 logits. No label was wrong after 24 rounds, but 253 of 2,000 were after 48, and 412 after 120. Release 0.5.0 had none, and the tests ran about five rounds.

## Cause

The calibration removes the offset, but [the raw guard has priority](few-shared-images-set-specialists-scale.md). With 15 of 32 uncalibrated votes above a center, it limits the downward pull to one vote, while the noise has a deviation of four. So the centers disperse, by a distance that is proportional to the window.

That distance counted as a move of the votes, which widens the window and lengthens the step. The loop had a gain of about 1: the window grew from 14 to 43 codes, and the step from 23 to 55.

## Fix

A sampled center is *held* if the uncalibrated votes oppose its return and the calibrated ones do not. Only half of its distance counts as a move (`tracking.py`). The guards are unchanged. The test reads the sample and the previous noisy state, so the sensitivity is unchanged too.

## Options

A figure is the wrong labels of 2,000. In the second column, all true logits also change by a deviation of 2 when the attack starts.

| Share of a held distance | Steady, round 72 or later | Changed, rounds 11 and 60 |
|---|---|---|
| 1, as before | 372 | 341, 329 |
| **1/2** | At most 5 in 400 rounds | 119, 27 |
| 0 | At most 5 in 90 rounds | 129, 21 |

We chose 1/2, so that a large real change still widens the window. The old order of the guards has no wrong label here, but it lets a wrong calibration [decide a label](constant-offset-keeps-labels-provisional.md).

Most figures here are of a first version, which also halved the distances that the calibrated votes oppose. That made no difference in six long attacks, but changed the noise of an existing test, which then failed. Over 24 seeds, that test's network had 34 wrong labels with and without it.

With further seeds and 100 rounds, offsets that scatter by 1 logit went from 360 wrong labels to 3. Networks with 18 or more specialists per type had none before or after.

## What remains

The raw guard still holds a center near the median of the uncalibrated votes, which here is the highest honest vote.

- If the honest votes scatter by 1.2 logits and the offset is 7, the worst version has 15 to 49 wrong labels in three seeds, although the window stays at 20 codes. One of those seeds had 463 before, and 4 on 0.5.0.
- With an offset of 3.5 logits from the first round, up to 16 of 900 trusted labels are wrong for about ten rounds. One seed has 14, against 43 before and none on 0.5.0.
- After the large change, 1% of the labels are still wrong in round 60. On 0.5.0, none was in round 11.

## Test

`test_trusted_labels_do_not_drift_to_a_constant_offset` in `tests/aggregation/test_image_types.py` fails without the fix. `test_image_type_bugs.py` has an expected failure for the first remaining case.
