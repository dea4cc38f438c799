# Evaluating the combining rule

Gaps are `AUROC / average precision` in thousandths. Figures here are from development seeds 0 and 1; [the accuracy page](../docs/accuracy.md) has the held-out ones.

## The problem

Version 2 was tuned and measured on six populations of tiny models, under attacks that never changed. On two independent simulators it lost to a trimmed mean in 5 of 7 workloads, so the benchmark hid something. It had no calibrated sites of different skill, no real backbone, no specialists, and no attack that varied over time.

## The new populations

No attack, rosters, 10 findings, AUROC / average precision:

| Population | Trimmed mean | Median | Version 2, round 3 | Round 12 |
|---|---|---|---|---|
| `skill` | 0.962 / 0.666 | 0.956 / 0.599 | 0.944 / 0.584 | 0.954 / 0.621 |
| `pretrained` | 0.942 / 0.469 | 0.939 / 0.465 | 0.927 / 0.427 | 0.934 / 0.432 |

- **`skill`** puts the evidence in a few large cues that only some sites measure. The sites that are right about a positive are then a minority, which a mean of probabilities follows and a central statistic of logits does not.
- **`pretrained`** overlays garments at random contrast, so that findings are independent, rare and hard. Sites' AUROC is 0.79 to 0.92. Version 2 gave the smallest family 1% of its share of the weight. Extraction took 12 minutes on 10 cores; 256 principal components per backbone keep training under 0.1 s a site.
- **`lesions`** was written late and first run after the freeze, because `records` had been used in development.

## Cost

The collusion scan takes about 0.5 s per finding and round however few the images are, which was 85% of a run. So the default has 5 findings and 4 to 10 rounds. All 46 constant attacks ran once without the scan, on four populations, and those that were never near the worst left the default. That selection favours the other rules, whose worst attack may be missing. Results are cached by the rule's source and by each attack's output on a tiny population.

## What the benchmark found in drafts of version 3

Each row is one change alone, as a mean over four to six populations.

| Finding | Change | Gain |
|---|---|---|
| Honest sites abstain on outliers, which are the positives. If the bad sites abstain too, a roster of 60 loses its quorum there | Budget at the 99% quantile, not 99.9%; then a margin of 2 | 17.3 / 33 → 5.1 / 22 → 3.5 / 19 |
| Colluders who copy the consensus won the inverse-variance weight | No such weight | 9.7 / 44 → 8.1 / 39 |
| The search for groups lowered nearly everybody a little | Full weight for 80% of the sites, not 40% | No attack: 3.8 / 18 → 2.6 / 12 |
| Graded secret factors halve the total weight, and so double the noise | A factor that is mostly 1 | No attack: 2.2 / 10 → 1.3 / 9 |
| Two teams with opposite noise passed the search, which tried one size | Also search at half the size | 14.7 / 74 → 6.6 / 40 |
| Colluders set the level of a provisional finding | Order statistics limit level, scale and agreement | Worst error 1,195 → 2.0 |
| A concentrated attack got a long step, and its repair a short one | A short step unless the consensus moves far | Shift: 0.3 to 0.7 of the median's → about 0.1 to 0.3 |

No gain came from a sample of 6,000 images, other exponents of the calibration gain, a larger ridge, trimming the lower tail in the search, or a group weight that is linear in its pull. A window of three deviations and a lower threshold of separation were worse. Ten teams still pass (10.3 / 47). 4-bit votes changed no gap by more than the noise between runs.

## Mistakes

- **The limits for provisional findings were tuned on too few findings.** They withheld no honest finding on six populations and two seeds. One on `digits` was withheld, and was dismissed because its error was above 1 anyway. On the held-out seed they withheld 4 of 14. The prototype's thresholds had failed in the same way.
- **A first "version 2" column was version 3.** The subprocess inherited `PYTHONPATH`. It showed because two figures agreed to four digits. The worker now runs isolated and checks the rule's version.
- **An attack that knows a binary truth is concentrated.** It raises nearly all negatives, which calibration undoes, and so in effect lowers only the few positives. It was first read as a failure of the search for groups, but the sample has as few as four of those images.
- **The held-out run started before its inputs were final,** and was repeated after a defect in how the scan read 4-bit votes.
