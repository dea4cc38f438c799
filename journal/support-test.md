# A support test for cells near their quorum

## The problem

A bisection pass has noise of 4 votes, and a margin of (n - 2b) / 2: one vote, with 17 honest and 15 faulty votes on a roster of 60. A wrong turn at a long stride is never undone. Through `Aggregator`, 25% of 200 attacked cells were trusted beyond two widths from every honest vote, and 6.5% beyond four. Ten versions later it was 21% and 4.5%. The quorum's own margin of 16 was too small as well: with unanimous honest votes, 31 against 15 left 2.3% beyond two widths.

## The decision

No private rule can tell 17 against 15 from 15 against 17. But both differ from 32 agreeing votes by 15, so a noisy count of the votes near the center can keep such cells provisional. The same attack now leaves 1% and 0%, and 96% of its targets are provisional.

| Choice | Reason |
|---|---|
| The test replaces another pass | The ledger and every published epsilon stay the same. The last stride, 3 codes, is smaller than the noise of such a cell |
| Retests have twice the threshold | At the first test's 0.9%, a wrong center would pass within a year |
| Retests alternate with updates | A failed cell must still follow its votes, and a repeated search would cost ten passes each time |
| Cells are tested below 2b + 24 votes | A search can have three turns between the two sides, and each is then wrong in 0.14% |

Rejected by reasoning alone: a margin for the first release only, since the same images lack votes in every round; and a dead zone in the bisection, which leaves the center between the two sides.

## The radius

Gaps to the oracle, as `AUROC / average precision` in thousandths, from `benchmarks/accuracy.py goals --quick --population skill` on seed 0. A width is about 1.7 logits there.

| Radius | No attack | `extreme/rank` |
|---|---|---|
| No test | 1.4 / 28 | 1.8 / 39 |
| 2 widths | 3.8 / 38 | 7.2 / 56 |
| 2 widths, and at least 4 logits | 2.4 / 39 | 4.3 / 48 |
| **3 widths** | 2.0 / 33 | 3.2 / 47 |
| 5 widths | 1.4 / 28 | 2.0 / 29 |

Two widths, the noiseless bound, was the first guess, and missed the AUROC goal with no attack. So the cost comes from honest votes that scatter, not from the noise. Five widths cost nothing, but are half of the code range on this population. On `pretrained`, even two widths changed no AUROC by more than 0.8.

## The worst cases

Unanimous honest votes, `b` faulty ones, a width of 12 codes and 10,000 cells; the largest share that is trusted beyond the distance in any of 40 versions.

| Honest + faulty votes | Attack | Two widths | Four widths |
|---|---|---|---|
| 17 + 15 | Extreme votes from version 1 | 0.5% | 0.4% |
| 17 + 15 | Votes 4.7 widths away, honest weights 1 of 32 | 7.9% | 0% |
| 17 + 15 | Extreme votes once the cell is trusted, honest weights 1, the longest step | 14% | 0.7% |
| 39 + 15, not tested | Extreme votes from version 1 | 0.2% | 0.1% |
| 10 + 6, in a network of 40 | Extreme votes from version 1 | 0.3% | 0.1% |

That is why the stated distance under noise is four widths. The third row is noise in the updates, which no test at the first release can limit.

## A stricter first test

With the retest's threshold in the first test, none of 10,000 attacked cells at their quorum was trusted far from the honest votes, instead of 29. But the coverage of unanimous honest cells in version 1 fell from 97% to 33% with 32 votes on a roster of 60, from 100% to 71% on a roster of 30, and from 81% to 7% on a roster of 20. It was not kept.
