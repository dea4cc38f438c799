# Colluders kept an old class trusted for over 14 rounds

## How it showed

A model tester found it on a real cluster. Of 40 sites with one-hot grades, 34 changed 60 images, and 6 kept the old grade. After 14 rounds, 15 rows were still trusted and wrong. Before the [shifted windows](../hard-class-labels.md), almost none was after three.

## Cause

Below 0.25, three quarters of a shifted window are above the center, so 15% of high votes nearly cancel the others. The old center fell by 1 or 2 codes per round, and the projection raised it to almost 1 while it was the only one above 0.15.

## Fix

- A cell with a negative run length has at least half of its window below the center, so it falls as a median does. Its row is withheld until its label is under 0.04.
- A center without a majority often starts no run, because its mean residual is near the noise. So a row is provisional if a center below 0.3 rises by over 1 logit. Colluders and a tenth of the honest sites can hold a center at 0.25.

The run length follows from released values, and the width is unchanged, so the privacy loss is the same.

## Options

The figures are the wrong trusted rows among 50 changed ones, by round, with 60 sites and ten grades that deviate by 1. There is one seed.

| Rule | Wrong rows | Other rows that are trusted |
|---|---|---|
| Before | 37 35 30 22 16 11 6 4 2 3 3 3 3 1 | 92% |
| Only the run length | 17 19 18 15 14 12 7 5 3 1 0 | 90% |
| The same, withholding only from a run length of -2 | 37 27 20 16 14 12 7 5 3 1 0 | 91% |
| Run length, and a median's window below 0.25 | 16 17 13 11 6 2 1 1 1 0 | 83%, falling to 80% |
| Run length, and no rise below 0.25 | 16 17 12 5 3 2 0 | 87% |
| Run length, and provisional below 0.25 | 15 17 12 5 3 2 0 | 83% |
| **Run length, and provisional below 0.3** | 14 6 2 0 | 83% |

In the tester's network, the run length alone was enough: 0 wrong rows in every round, against 47 falling to 19. With five grades that deviate by 0.7, the chosen rule has 14, 8, 3, 1 and 0 wrong labels. On more images, the rule without shifted windows had 11, 6, 4, 2, 2 and 0 wrong rows.

## Cost

These are the trusted rows in version 5, with 60 sites and 1,500 images. The published rows, which include the provisional ones, are in parentheses. No trusted label was wrong.

| Five grades | With colluders | Ten grades | With colluders |
|---|---|---|---|
| 98% (99%) | 96% (97%) | 81% (90%) | 63% (73%) |

Noise also starts runs, which withheld about 3% of the steady rows among 100 sites. A provisional row can keep the old class for ten rounds or more.

## Test

`test_colluders_cannot_keep_an_old_class_trusted` in `tests/aggregation/test_hard_votes.py`.
