# Histories, alerts and site reports

## The problem

When 60% of the sites swapped two findings, every screen still showed a coverage of 100%. A site with
shuffled rows got normal receipts for 12 rounds.

## What a healthy teacher does

The first plan was an alert on any movement from a fixed version. That was a wrong guess: a teacher whose
sites distill from it moves a lot. We ran `Aggregator` with the settings of `--sites N` on five
populations: 15 runs of 12, 40 or 100 sites, 4,000 images, five findings with prevalences from 30% to
0.2%, 7% of the uploads missing, and 60 to 300 rounds of distillation. The largest values:

| Measure | One version | 24 versions after version 3 | About 57 | 300 |
|---|---|---|---|---|
| 1 - concordance (level, scale and order) | 0.07 | | 0.29 | |
| 1 - correlation | 0.033 | 0.094 | 0.19 | 0.24 |
| The squared 99th percentile of standardized moves (chosen) | 0.03 | 0.11 | 0.19 | 0.28 |
| Odds ratio of the mean label | 1.5 | 2.5 | 4.4 | 4.4 |

- **Concordance** was to cover everything in one number. Distillation changes level and scale most, so the
  level got its own, wider limit.
- **Correlation** dilutes an attack on few images. Healthy moves are close to normal, so a percentile costs
  almost nothing on them. If 3% of the images move by 1.8 deviations, it gives 0.24, and correlation about 0.04.
- **Version 1 as the baseline** gave 0.21 instead of 0.13 after 60 versions, in the first eight runs.
- **A sliding baseline** has little healthy drift (0.035 over 24 versions, once settled), but a slow enough
  attack never leaves it. A fixed one needs `teacher accept`, and catches any speed.
- **One drift limit** would have to be 0.35. Growing it with the baseline's age catches an early attack at a
  third of that.
- **A change limit of 0.1** missed the swap on a real cluster. With 60% of the sites swapping, the rule
  counts everyone and moves slowly: the first version changes by 0.04 to 0.09, and later ones by less.
  After three versions, 4 of 25 cluster secrets had no alert. With today's limits and rule, all of 40 have
  one in the first.
- **Fixed limits** raised a false `drift` with 34 sites, the default noise and a finding whose logits vary by
  0.5. Both limits now rise with the change that was measured at the baseline.

The limits were chosen on these runs, so their lack of `sudden_change` and `drift` alerts is not a held-out
result. Only the test's run, with another seed and 12 rounds, is. No real network has been measured.

## Scores

Comparing each AUROC with the best so far raised a false alert when one version withheld 13% of a finding,
which lowered its score from 0.877 to 0.850. Both versions are now scored on the cells that both published.
With 4,000 labelled images, 2 of the 15 runs still raise `falling_score`. In one, three findings really lost
0.04 to 0.06 of their true AUROC, because 12 sites kept distilling from each other. In the other, a finding
with 12 positives lost 0.03 after 238 versions, and more on those labels.

## The report

| Option | Leak |
|---|---|
| The rule's categories, once a day | About 2 bits per finding and day. For 90 colluders and 20 findings that is over 1,000,000 bits a year; the pool of 1,000,000 images has 81,000 |
| One finding per report, with doubling delays | About 14,000 bits a year, and honest sites get stale reports |
| Compare the stored votes with the published teacher, on public images (chosen) | None: the site can compute it |

The first two figures are calculated. The third option cannot tell a site that it is down-weighted or
excluded, which is what an attacker would ask, and needs a read of one shard before the uploads are deleted.

## Cost

CPU time per round on the coordinator, with 20 findings and without the reads: 0.04 s for the version, 0.01 s
for the history of 600 sites (0.4 s for 10,000), and 0.9 s for checking 600 uploads.

A file was first named after the open round. Its superseded copies then stayed for two more rounds without
being scrubbed, so it is named after the latest version's round.
