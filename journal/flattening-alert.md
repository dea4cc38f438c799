# An alert for a teacher that flattens

## The problem

In a prototype's run on real chest X-rays, twelve honest sites refitted their heads with weight decay in every round. One finding's sensitivity at 0.5 fell from 0.54 to 0.09 in 48 rounds, with no alert. The distance ignores level and scale by design ([history.md](history.md)), and the mean label's odds moved by a factor of 2.4, against a limit of 10.

## Method

`experiments/flattening_runs.py` records closed loops through `Aggregator`: 12 sites for 100 rounds and 40 sites for 48, with 7% of the uploads missing. `experiments/flattening_alert.py` passes them through the history's own code.

- Five simulated populations have 4,000 images and five findings.
- Linear heads on real features use 1,699 chest X-rays (ieee8023/covid-chestxray-dataset and muhammedtalo/COVID-19) and 3,027 brain MRI slices (SartajBhuvaji/Brain-Tumor-Classification-DataSet), with their publishers' labels. The recipes are strong weight decay, weak weight decay, and a residual on the teacher.

A finding is *halved* if its sensitivity ends below half of the baseline's, and *kept* if it ends above three quarters. An alert on a kept finding is false. Seeds 1 and 2, under rule version 5, chose the limits.

## Options

| Criterion | Result on seeds 1 and 2 |
|---|---|
| A tighter limit on the mean's odds | Not run: the decay has 2.4, and healthy runs had already reached 4.4 |
| The standard deviation of the probabilities | It falls to 0.10 of the baseline's on rare findings, and to 0.15 on one whose log loss improves. It mostly repeats the mean |
| The standard deviation of the logits, by a factor of 1.5 either way | **The first guess, and wrong twice.** Learning sharpens real labels, by up to 2.04, and most for findings whose log loss falls by a third. And halved findings keep over 0.6 of their spread, and one reaches 1.82 |
| The same, outside 2/3 to 2.5 | One false alert |
| The same, outside 0.6 to 2.5 (chosen) | No alert at all. It remains for findings without labels above 0.5, where the next criterion is blind. Only synthetic tests raise it |
| The odds of a label above 0.5, outside 0.45 to 5 | Two alerts on the residual recipe, whose sensitivity rose |
| The same, outside 0.45 to 10 (chosen) | The table below |

The odds treat a finding of 80% prevalence like one of 20%. Ten pseudocounts on each side keep a fall from 4 labels to 0 from being infinite; a finding with under 13 sampled labels above 0.5 therefore cannot raise this alert. A limit must be exceeded in three consecutive versions. Neither number was varied.

## Results

Findings with an alert from the new criteria, of all findings:

| Sensitivity at the end | Seeds 1 and 2, 44 runs | Held out: seeds 3 and 4, rule version 6, 34 runs |
|---|---|---|
| Halved | 14 of 17 | 6 of 8 |
| Between | 3 of 16 | 2 of 8 |
| Kept | 0 of 83 | 0 of 85 |
| Under 0.1 from the start | 6 of 74 | 1 of 36 |

The earlier criteria found 1 of those 25 halved findings. Ten of the held-out runs of simulated populations were not finished, for lack of time.

**A second wrong guess** was that the simulated populations are healthy, as the earlier limits had assumed. In 10 of their 35 findings with a sensitivity over 0.1, it halves. So a long `petrel simulate` can raise this alert, and is right to.

## Changes on few images

The distance ignores 32 of the 8,192 sampled labels, or 0.4%. The history now also takes the third largest move of a single label. Healthy runs reached 0.41 between versions and 0.70 from the baseline, so the limits are 0.6 and 0.8. In the test, that finds an inversion of 0.1% of the images.
