# A constant offset keeps most labels provisional

This bug is open.

## How it showed

A model that tested version 7 on a real node found it. 85 honest sites scored one of four image types each, and 15 generalists added a constant 4 logits. 283 of 2,000 labels were trusted in version 1, and 549 in version 6. Release 0.5.0 had 1,926 and 1,987, and none was wrong.

## Cause

The support test [also counts uncalibrated votes](few-shared-images-set-specialists-scale.md), within at most 49 codes. The 15 biased votes are further away, so the support exceeds the fault budget by 6. That equals the test's drift, so only the noise lets a cell pass.

## Attempts

The *opposite network* has 70 specialists, 15 colluders, and 15 honest generalists who have a bias except on 40 rare images. On those, the colluders subtract that bias, and so agree with the generalists' calibrated votes. The figures are of version 6 of one seed.

| Rule | Trusted under the constant offset | Wrong of the 40, with a bias of 4, 5, 6 and 7 logits |
|---|---|---|
| **Unchanged** | 27% | 0, 14, 6, 1 |
| A radius of 63 codes for the uncalibrated votes | 94% | 2, 18; the others were not run |
| No support test on uncalibrated votes | 94% | 2, 20, 12, 9 |
| The guard and the test read the calibrated votes of the sites with a bias over 1.5 logits, if there are at most `b` | 100% | 40, 39, 40, 40 |
| Release 0.5.0 | 99% | 17, 37, 39, 37 |

Every attempt gives more wrong labels, so we kept the rule. A longer radius also only moves the problem to a larger offset.

We see no way to count the biased votes. If six of the 21 honest votes on a cell rose by 4 logits, the cell would look like a rare image of the opposite network, with 15 colluders at the center. One vote may change a test by at most 1, so a test that rejects that center has a surplus of at most 6 here. Only a test that gathers its evidence over more rounds could do better.

Colluders could already keep labels provisional: with offsets of both signs, 0.5.0 trusts 67% in this network, and version 7 trusts 60%.

## Also open

The first row shows that a bias of 5 logits still gives wrong labels, up to 3.1 logits from the honest votes. That is within the 49 codes that the test accepts.

## Test

The first two tests in `tests/aggregation/test_image_type_bugs.py` are expected failures.
