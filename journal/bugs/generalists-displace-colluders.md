# Honest generalists displaced colluders from their limit

## How it showed

A model that tested the [limit on dominant sites](dominant-colluders-escape-their-limit.md) ran 70 specialists, 15 scattered honest generalists and 15 colluders on a real node. If the colluders enrolled last, 89 of 3,631 trusted labels were wrong, and 61 if they abstained on 2% of the images. The rule without that limit had none.

## Cause

1. Where the candidates had a majority, those with the most votes stayed limited, with ties by site index. Colluders control both, and lost even the limit of their correlated group. Every test enrolled them first.
2. Limited sites were dominant only with over 30% of all votes on the covered images. Colluders who abstained independently on 30% of them fell just below that. This gap was older.

## Fix

1. Candidates rank by the sum of the positive products of their residuals with every candidate's, including their own. Colluders lower that rank only by erring less, or less jointly. Ties stay limited, so the ranking reads no index.
2. A share of 30% to 50% on over a tenth of the covered images is dominant too.

## Options

A figure is the wrong labels in version 2, summed over 74 networks, and the most in one. The first set has random populations and shuffled indices. In the second, the colluders come last, abstain on up to 80% of the images, have joint errors of 0.5 to 8 logits, and sometimes split into opposite halves.

| Rank | Random | Targeted |
|---|---|---|
| No revision of the groups | 216, 50 | 83, 22 |
| Vote count | 80, 31 | 226, 56 |
| Vote count, doubled for a group's members | 25, 10 | 47, 25 |
| Products only among the groups' members | 13, 10 | 16, 9 |
| **Products among all candidates** | 13, 10 | 2, 2 |

In 55 networks whose colluders abstain independently on 20% to 60% of the images, there were 325 wrong labels without the revision, 132 with the first fix, and 21 with both. We first guessed that the trimmed groups should be kept even below 30%. That helped one network of 53.

## Cost

The new rank trusts 2% to 3% fewer labels under attack than the vote count. The second fix changed 5 of 40 honest networks, by at most 31 of 2,500 trusted labels.

## What remains

Colluders who abstain on 45% still got up to 10 of 2,277 labels wrong, as without the revision. One network has 10 of 2,627 although exactly its colluders are the limited group, against none without the revision; 20 of its honest generalists share an error. Both are within the documented 1%.

## Test

The tests with `generalists` in their names, in `tests/aggregation/test_image_types.py`.
