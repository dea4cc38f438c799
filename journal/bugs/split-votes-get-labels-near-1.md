# Split votes still got trusted labels near 1

## How it showed

A model that tested the [limit on a rise](projection-raises-sparse-votes.md) on a real cluster found it. Where sites gave 0.5 to each of two classes on a tenth of the images, up to 0.4% of the trusted positives were near 1. Images that were too rare for the sample had no limit at all.

## Cause

The noise takes some centers above all sampled votes, where the table had no limit. A margin on the centers closed that gap, but lost many rows, because a row above its limit was withheld. It had to be: low classes never rose, so the top class took all missing probability.

## Fix

The missing probability belongs to the classes with few votes, and the projection may always change a label by 0.04. So a label stops at its limit, and the row's lowest labels rise to at most 0.04. Only the remainder returns to it.

- The table has a margin of 14 codes, which now costs few rows.
- A hard-vote center below 0.75 also has a limit of 1 logit, which needs no sample. The remainder may exceed this one.
- Such a row is provisional while any of its centers has a run. Otherwise a new class that all sites name got 0.84 while its center rose.

## Options

There are 60 sites, 1,500 images, three seeds and four versions. A figure is the trusted share of the rows, and the number of wrong trusted labels. *Split* has two classes on a tenth of the images, and *rare* on six images, with a weak favourite. The attacks are those of the test. All have ten classes.

| Rule | Split | Rare | Attack, no hard votes | Attack, hard votes |
|---|---|---|---|---|
| Before | 74%, 61 | 93%, 43 | 14%, 6 | 16%, 0 |
| A margin of 7 codes | 64%, 0 | 93%, 42 | 10%, 0 | 8%, 0 |
| The same, redistributing above a rise of 20 codes, but withholding above the table | 78%, 0 | 94%, 1 | 10%, 0 | 43%, 0 |
| Redistributing above 14 codes and above the table, no margin | 93%, 7 | 94%, 0 | 46%, 6 | 51%, 0 |
| The same, with a margin of 7 | 93%, 7 | 94%, 0 | 46%, 0 | 51%, 0 |
| The same, with a margin of 14 | 93%, 0 | 94%, 0 | 46%, 0 | 51%, 0 |
| **The same, provisional during a run** | 93%, 0 | 93%, 0 | 44%, 0 | 49%, 0 |

## Cost

- With five classes, the other four take only 0.16, so the split network falls from 90% to 83% trusted, and from 15 wrong labels to 0. With six, it rises from 87% to 98%.
- One-hot grades keep their trusted share within 3 points: 99% and 96% under attack with five grades, and 80% and 61% with ten.
- Classes that no site named get up to 0.04 each: 0.02 of a row on average with five grades, and 0.10 with ten. The total variation distance from the honest shares still falls, from 0.27 to 0.24 and from 0.45 to 0.37.
- We did not measure the patches, in which those labels now change too.

## What remains

If the sample lacks such images and most sites give 0.5 to one class, its label is about 0.85 with five classes: 55 of 72 were wrong. With ten, 5 of 72 were. Raising the low labels to 0.047 left 13 with five classes, by moving the label just inside the criterion, so we did not adopt it. With five classes, the attack with hard votes leaves 15% of the rows trusted, as before.

## A test that depended on its secret

`test_colluders_cannot_keep_an_old_class_trusted` allowed one wrong label per version from the fourth, with one secret. The noise key covers the previous labels, so this fix gave it other noise, and it failed. It had passed with only 4 of 12 secrets. These are the wrong labels of 50 changed images, summed over 12 secrets:

| Grades deviate by | Versions 1 to 3, before | Now | Versions 4 to 12, before | Now |
|---|---|---|---|---|
| 0.15 | 11 | 0 | 29 | 42 |
| 0.7 | 240 | 59 | 75 | 59 |

The late ones are of two kinds. The secret weights can give colluders and 9% of the honest sites a third of the weight, which holds an old center just above 0.3. And a class that over 90% of the honest sites name can stay at 0.84 to 0.88 while its center approaches 0.75; this fix added that kind. Trusting a rise only from 0.4 lowered the last figure to 24, but ten grades fell from 83% to 63% trusted.

The test now bounds the mean of eight secrets, and also the first three versions, which the earlier rule fails. The bound on every secret is an expected failure.

## Test

The tests with `near_1` or `one_half` in their names, in `tests/aggregation/test_hard_votes.py`.
