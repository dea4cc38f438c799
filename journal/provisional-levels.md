# The level of a provisional finding

Development measurements of version 2 of the teacher, without rosters or the collusion scan, on six populations. Gaps are in thousandths of AUROC below the oracle.

## Reference labels bound the prevalence

Colluders who rank the images well at a false level got every provisional finding withheld, with reference labels too. [An earlier entry](screening-and-disputes.md) concluded that labels drawn by class say nothing about the prevalence. That was wrong, because the secret sample is uniform: the share of it above a threshold is at least the prevalence times the share of the positives above it.

| Design | Gap under `independent/accurate-offset`, seed 404 | Largest error, colluders at -1.5 logits |
|---|---|---|
| Before | 135 to 195 | Not run |
| Disputed levels are clipped to a lower and an upper bound | At most 0, but 60 on `records` | Not run |
| And sites 2.5 logits outside the bounds do not dispute | At most 0.3 | 65 |
| **The same with only the upper bound** | At most 0.4 | 1.44 |

The lower bound came from the negatives, and was the mistake. An error of a few percent in it overstates a finding of 0.2% many times, and negatives that an operator picked for being clear would raise it further. An upper bound that is too low costs only a logarithm. The bound applies only to a finding that would be withheld otherwise.

Still missed, of 12 pairs of a population and seed 0 or 404:

- Colluders who understate a finding get it withheld in 5, and colluders just above a loose bound in 2. With 40 positives of a finding that is hard to detect, the bound is far above its prevalence.
- On seed 404, `skill` and `digits` lose 22 to 34 if the colluders fail screening, because [too few honest sites vote](scattered-positives.md#what-is-left) on many positives. Before these changes it was 16 to 22.

## Errors without reference labels

| Change | Effect |
|---|---|
| The shrinkage compares the least correlation with 0.8, if no site has more | Two opposed halves each correlate at about 0.55 with their mean, which looked like agreement. `extreme/rank` on `cohorts`: 2.80 to 2.37 |
| The level's range ends at a prevalence of one half | `extreme/rank`: 2.38 to 2.10. `tuned/flat-up` on `cohorts`: 1.92 to 1.39 |
| The teacher keeps a deviation of 0.5 logits, not 15% of its own | The mean error with no attack falls from 0.67 to 0.63, and colluders with flat scores no longer erase the ranking. `selective/2%` rises from 1.1 to 1.25; at 0.7 logits it reaches 1.69 |

With all changes, the largest error on seed 404 is 2.3 instead of 3.2, and `backbones` stays at 1.9. No choice of the level meets the goal of 1.5 there. One attack leaves a range of -3.9 to -0.6 logits with the truth at -0.8, and another leaves -4.2 to -1.0 with the truth at -5.0. Withholding from a range of 3.2 logits stops those two, but other attacks then reach 1.8 to 1.9, and honest findings have had ranges above 3.
