# Hard class labels

**Problem.** If sites send one class per image, each class's votes are 0 or 1, and its median is 0 unless the class has a majority. The [limit on the projection](bugs/projection-leaves-the-votes.md) withheld such rows: 54% with five grades, and 90% with ten.

## Design

A center rests where the clipped votes cancel. If a share p of its window is below it, votes at the two bounds cancel where p of them are high. So for a class with hard votes, p is the center's own probability, and the center rests at the votes' share (`hard_votes.py`). Unanimous votes still hold it, and the bisection finds the same point.

- **p has a minimum:** a quarter, or half of the safe vote count over the cell's votes if that is more, and at most a half. A class with fewer votes falls to its low votes, so colluders have the same deficit against the noise as in an untested first release. Near the quorum the rule is a median again. The guards are unchanged.
- **The projection raises no class below 0.15.** The classes with split votes take the whole shift, and a row with none above 0.15 is withheld. A class above 0.75 keeps its limit downward, so sites that abstain on a class still cannot halve its label.
- **The sample decides** whether a class has hard votes: at least 8 images, and twice as many as have a median between 0.15 and 0.75, have one quartile on each side of that interval. Such a class is not aligned.

Later fixes [limit the rise](bugs/projection-raises-sparse-votes.md), [drop an old class sooner](bugs/colluders-keep-old-class.md), and [let low classes rise to 0.04](bugs/split-votes-get-labels-near-1.md). The results below precede them; the last has the current shares of trusted rows.

## Results

Sites round a grade that deviates from the image's by 0.7 (five grades) or 1 (ten). There are 1,500 images and one seed. Colluders are 15%, and vote two grades higher, the worst of three attacks. The figures are the trusted rows in version 5.

| Sites | Five grades | With colluders | Ten grades | With colluders |
|---|---|---|---|---|
| 60, before | 46% | 42% | 10% | 9% |
| 60 | 100% | 99% | 91% | 74% |
| 12 | 99% | 99% | 88% | 90% |
| 40 | 99% | 99% | 88% | 78% |
| 200 | 100% | 100% | 95% | 65% |

None of these runs had a wrong label by the manual's criterion. With a smoothing of 0.1, at most 2 rows of 1,500 had one; before, 60 sites under attack had 23. The top class is the honest plurality in 87% to 95% of the published rows. If 20% of 60 sites send probabilities instead, the trusted rows rise from 57% to 100%, and from 40% on, they were already over 95%. None of 72 further generated networks, with one-hot or saturated classes and 15% colluders, failed the property test.

**The labels are sharper than the shares,** because a class with under about 30% of the votes gives its share to the others. Their total variation distance from the honest shares is about 0.3 with five grades, and 0.5 with ten. It was 0.38 on the rows that were published before. With ten grades and a deviation of 2, few classes reach that share, and 34% of the rows are published, against 8%.

**After a change, the old class stays published for longer,** because it is the only one above 0.15 until its center has fallen. When 50 images moved from the first grade to the last, among 60 sites, 42 still had the old one after one round and 1 after three, against 21 and 0 before. If every image moved, among 200 sites, 20 had it after four rounds, against 1. But most rows have their new label after 5 to 11 rounds, where over 85% stayed withheld for all 14 that we ran.

A cell of such a class costs one more read of its votes per pass, to count them. A multi-label task has the same statistics, noise and labels as before.

## Privacy

The decision reads only the secret pool. A window's position follows from the noisy center and the cell's vote count, which are equal for neighbours. Its width is unchanged, and the term for its rounding reads only the total weight. So one vote changes a sum by at most the same M, and there is no further release. A second model has checked this, before the later fixes, and [another after them](combining-version-7.md#privacy).

## Slow rows after an upgrade or a change

Version 6 left the center of a class without a majority at its low votes, up to 10 logits below its share. With a share of 0.4, it rises by about 4 codes per round, and its row is withheld until then. So we tried the longest step for centers in the *gap* from 1 logit above the low votes. The figures are the trusted rows of 1,000, with 60 sites, in rounds 8, 12 and 20 after an upgrade from 0.5.0. At most one row of a run was wrong.

| Rule | Five grades | Ten grades |
|---|---|---|
| **The ordinary step** | 60%, 67%, 81% | 11%, 13%, 17% |
| A step of 1 below 0.15 | 59%, 71%, 89% | 11%, 16%, 36% |
| The longest step from centers up to 0.06 | 74%, 90%, 95% | 19%, 36%, 58% |
| [The same, ending at 0.04](experiments/long-steps-in-the-gap.patch) | 60%, 76%, 94% | 12%, 18%, 42% |

The third can move a center by 94 codes, far past votes of 0.5. The fourth cannot, but gains nothing in eight rounds, and needs a further statistic, so it is not applied. It also helps after a change of the votes: 83 instead of 54 of 100 changed rows were trusted after 16 rounds with five grades, and 27 instead of 8 with ten.

Only a new first release is fast, and the ledger reserves none for an upgrade. A retraction from version 1 gives one, and these tasks need it anyway, because version 6 gave them wrong labels.

## Rejected without a prototype

| Option | Reason |
|---|---|
| Publish the class with the highest center | Below a majority, the raw guard holds all centers within 7 codes, where noise decides their order |
| Map the votes into one window, so that the center is their mean | The guards would no longer act, and colluders would give any class 0.15 |
| A fixed lower quantile instead of the median | It loses the order of two classes that both exceed it |
| Shift the windows of all classes | It would move the labels of scattered probabilities toward 0.5, and distillation multiplies a bias |
| A further pass that releases the shares | It spends privacy, and the state has no field for it |

## Test

`tests/aggregation/test_hard_votes.py`.
