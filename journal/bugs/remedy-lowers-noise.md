# After one departure, the remedy lowered the noise needlessly

**Found by** a model that tested the teacher. With 29 of 30 sites left, the offered settings took
epsilon from 5.8 to 25.7. Lowering only `min_contributors` to 29 gave full coverage at 5.9.

**Cause.** The remedy always offered all settings of a new small network.

**Fix.** If the sites are at least 80% of `min_contributors`, it first tries lowering only that, to their
number. A smaller network still gets less noise too.

The share is where the default noise starts to cost version 1 over 0.01 of AUROC. These are means of three
seeds of `Aggregator`, on 4,000 images of `generate_logits` in `tests/aggregation/synthetic_votes.py`,
without faulty sites. Each pair is with the default noise, and with the settings of a small network.

| Sites, of 30 | Trusted in version 1 | AUROC of version 1 | AUROC of version 12 | Epsilon of version 1 |
|---|---|---|---|---|
| 29 | 100%, 100% | 0.822, 0.828 | 0.826, 0.829 | 5.8, 25.6 |
| 24 (80%) | 99.5%, 100% | 0.817, 0.826 | 0.823, 0.828 | 5.8, 32.9 |
| 23 | 99.1%, 100% | 0.813, 0.826 | 0.822, 0.825 | 5.8, 34.8 |
| 21 | 96.6%, 100% | 0.814, 0.826 | 0.822, 0.825 | 5.8, 39.4 |
| 15 | 100%, 100% | 0.803, 0.825 | 0.817, 0.825 | 5.8, 62.9 |
| 10 | 100%, 100% | 0.764, 0.823 | 0.802, 0.822 | 5.8, 114.6 |

With 18 sites or fewer, the default noise leaves no support test, so their 100% has no bound under attack.

**Cost.** Every site must then upload.

**Test.** `tests/admin/test_shortfall_remedy.py`.
