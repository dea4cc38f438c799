# The projection gave classes probability that no site gave them

## How it showed

A model that tested release 0.5.0 on a real cluster found it. With 60 honest sites that sent one of five grades, the mean vote [0, 0, 0.2, 0.47, 0.33] became [0.12, 0.12, 0.16, 0.29, 0.31]. And where 114 of 200 sites abstained on a class, its trusted label was 0.6, against votes of 0.95.

## Cause

Each class's center is near its column's median, and the medians need not sum to 1. The shift that makes them do so had no limit, and the row kept its tier.

## Fix

A row is withheld if the shift changes a label by over 0.04 and by more than its class's *vote spread*, or 1 logit if that is more. The spread is the lower quartile of the sampled images' interquartile ranges, which faulty sites cannot widen. It reads only the secret pool, so it costs no privacy. A provisional tier would have given the wrong labels to the sites that ask for it.

## Options

The figures are the published share of the rows, and in parentheses the rows with a wrong label, among 1,024 and 2,000. There are 60 honest sites.

| Limit | 100 classes, logits that scatter by 2 | Five grades, hard labels with a smoothing of 0.1 |
|---|---|---|
| None | 100% (0) | 100% (629) |
| 1.2 logits | 20% (0) | 60%, on another seed |
| 1.2 logits plus the spread | 100% (0) | 79% (290) |
| **The larger of 1 logit and the spread** | 100% (0) | 56% (10) |

A fixed limit looked sufficient on the five-class benchmark, where it withheld at most 1.3%. We first capped the spread at 3.5 logits, and a second model showed that weak, overconfident models then lost 28% of their rows. The cap now depends on which images a shift can affect, and that network keeps all rows.

## Cost

With this fix alone, hard labels lose the rows without a clear majority: 52% with five grades and a deviation of 0.7 grades, and 89% with ten grades and a deviation of 1. On 0.5.0, 29% and 80% of the rows had a wrong label there. The images of a class that most sites give to another class are all withheld. [Shifted windows](../hard-class-labels.md) have since recovered most rows of hard labels.

## Test

`test_class_without_votes_gets_no_probability_where_confident_sites_split` and `test_sites_that_abstain_on_a_class_do_not_lower_its_label` in `tests/aggregation/test_distributions.py`. The test after them requires scattered votes to keep their rows.
