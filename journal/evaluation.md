# Evaluating the combining rule

Gaps are `AUROC / average precision` in thousandths. Unless a section names its seed, figures here are from development seeds 0 and 1; [the accuracy page](../docs/accuracy.md) has the held-out ones.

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

## The first held-out run

Seed 404, with 42 attacks, before the work on [concentrated attacks](concentrated-attacks.md), [scattered positives](scattered-positives.md) and [provisional levels](provisional-levels.md). That work used the seed, so it is no longer held out. Each cell is the median / the worst of seven populations, not in thousandths, and how many met the goal.

| Figure | Petrel | Version 2 |
|---|---|---|
| No attack: AUROC below the better baseline | 0.0011 / 0.0061 (6) | 0.0116 / 0.0209 (0) |
| The same, average precision | 0.0072 / 0.0267 (4) | 0.0369 / 0.1271 (0) |
| Worst attack: AUROC below the oracle | 0.0099 / 0.0188 (2) | 0.0196 / 0.0598 (0) |
| The same, average precision | 0.0238 / 0.1559 (4) | 0.0575 / 0.2297 (1) |
| Concentrated: shift over the median's, after 2 rounds | 1.53 / 2.20 (0) | 0.78 / 0.94 (0) |
| The same, attack by attack | 1.66 / 2.42 (0) | 1.15 / 1.59 (0) |
| Concentrated: shift over the median's, any round | 1.56 / 2.20 (0) | 0.86 / 1.18 (4) |
| The same, attack by attack | 1.70 / 2.42 (0) | 1.15 / 1.59 (1) |
| No attack: honest sites excluded | 0 / 0 (7) | 115 / 167 (0) |
| No attack: least weight of a family, over its share | 0.64 / 0.24 (6) | 0.48 / 0.08 (3) |
| No rosters, trusted: largest error of a finding | 0.61 / 0.82 (7) | 1.29 / 2.02 (2) |
| No rosters, provisional: coverage | 1.000 / 1.000 (7) | 0.592 / 0.400 (0) |
| The same, no attack: AUROC below the oracle | 0.0014 / 0.0035 (7) | 0.1884 / 0.2310 (0) |
| The same, any attack: largest error of a finding | 1.91 / 3.17 (3) | 1.29 / 2.02 (4) |
| Reference labels: AUROC below the oracle | 0.1595 / 0.1955 (0) | 0.1913 / 0.2509 (0) |
| 12 sites: version 1 below the mean | 0.0016 / 0.0644 (5) | 0.3739 / 0.4622 (0) |
| 12 sites, worst attack: below the median's worst | -0.0825 / -0.0366 (7) | 0.2308 / 0.3156 (0) |
| 12 sites, attack by attack: below the median | 0.0141 / 0.0962 (2) | 0.3716 / 0.4563 (0) |
| 40 sites: version 1 below the mean | 0.0062 / 0.0186 (6) | 0.0273 / 0.0794 (0) |
| 40 sites, worst attack: below the median's worst | -0.0709 / -0.0314 (7) | 0.0260 / 0.1157 (2) |
| 40 sites, attack by attack: below the median | 0.0031 / 0.0161 (1) | 0.1139 / 0.1550 (0) |
| 100 sites: version 1 below the mean | 0.0028 / 0.0046 (7) | 0.0075 / 0.0125 (7) |
| 100 sites, worst attack: below the median's worst | -0.0562 / -0.0444 (7) | -0.0474 / -0.0407 (7) |
| 100 sites, attack by attack: below the median | 0.0025 / 0.0099 (1) | 0.0157 / 0.0184 (0) |
| Students: gain over that from the oracle | 1.03 / 0.83 (6) | 0.94 / 0.79 (3) |

One finding's statistics and scan then took 0.5 s and 42 MB at 625 sites, 2.2 s and 164 MB at 2,500, and 5.5 s and 304 MB at 10,000.

## The second held-out run

Seed 505, on the frozen rule. The seed and the attacks both changed, so a difference from the table above is not the rule's gain alone.

**The scan excluded honest sites with no attack,** after none in 55 networks of seeds 0 and 404. On `digits`, a group of 76 from four families had a distance of 3.4, below the 3.6 of chance. Its separation of 7.3 just exceeded `MIN_DECOY_SEPARATION`, so its contrast of 5.4 replaced the distance. On `lesions`, 5 naive Bayes sites had a distance of 7.3 and a contrast of 3.5. Neither is fixed: a threshold fitted to these two cases would need another held-out seed.

Three attacks were written against the new parts, with one choice of parameters each and no search. None became a population's worst.

| Attack | Aim | Result over the seven populations |
|---|---|---|
| `concentrated/independent-negatives` | A shared error on the 60% of the images that count least in the search for families | 0.20 to 0.69 of the median's worst shift |
| `concentrated/independent-widening` | The same, with scattered votes on the likely positives to widen the window | 0.35 to 0.75: more on every population |
| `sparse/independent-level` | A provisional level 2.8 logits too low, inside the limit for a dispute | Errors of 0.97 to 1.85, and nothing withheld |

The stride of 3 codes got no attack of its own: a published code stays within 2 codes of its center, as before.

## Mistakes

- **The limits for provisional findings were tuned on too few findings.** They withheld no honest finding on six populations and two seeds. One on `digits` was withheld, and was dismissed because its error was above 1 anyway. On the held-out seed they withheld 4 of 14. The prototype's thresholds had failed in the same way.
- **A first "version 2" column was version 3.** The subprocess inherited `PYTHONPATH`. It showed because two figures agreed to four digits. The worker now runs isolated and checks the rule's version.
- **An attack that knows a binary truth is concentrated.** It raises nearly all negatives, which calibration undoes, and so in effect lowers only the few positives. It was first read as a failure of the search for groups, but the sample has as few as four of those images.
- **The held-out run started before its inputs were final,** and was repeated after a defect in how the scan read 4-bit votes.
