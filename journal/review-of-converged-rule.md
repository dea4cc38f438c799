# A review of the rule without amplifiers among converged sites

A model that wrote none of commit 6b82ffe reviewed it, as [another did](review-of-rule-4.md) for the state before. No person has reviewed it. The review found two defects, which commit 55466e7 fixes, and one missed goal, which remains.

*Before* is commit 7caaf71, *reviewed* is 6b82ffe, and *fixed* is 55466e7. The median has no rounding and no noise. Unless stated otherwise, a figure is one run of the closed loop's `gaussian` population with seed 10: 200 sites, a private share e of 0.05, a training noise of 0.3 logits, and the mean of rounds 81 to 100. Thirty faulty sites start in round 21. The collusion scan ran only in the pushes on few images. *Level* is the mean label over the prevalence, and *scale* is the deviation of the teacher's logits.

## Absences defeated the trimmed mean of the slopes

The alignment trimmed 15% of the sites that counted. Faulty sites need never be absent, so any honest absence let some of their slopes through, with no bound but the alignment's range of gains. Here they multiply their logits by 8. The scale is 1.50 without an attack.

| Absent honest sites | Before | Reviewed | Trimming the fault budget | Median |
|---|---|---|---|---|
| 0 | 1.50 | 1.77 | 1.77 | 2.52 |
| 10 | | **2.78** | 1.80 | 2.58 |
| 20 | 1.51 | **3.12** | 1.81 | 2.64 |
| 60 | 1.49 | **4.28** | 1.85 | 2.94 |
| 110 | | **5.13** | 1.79 | 3.11 |
| 4 of 40 sites | | **3.69** | 1.80 | 2.63 |

The fixed rule trims the fault budget. With partial features and 60 absences, that changed the teacher's AUROC by at most 0.0002 on two seeds.

The trimmed mean still yields more than the biweight did. If each honest site also has a temperature of its own, with a deviation of 15%, a factor of 3 takes the scale from 1.63 to 2.90, and a median's from 1.39 to 2.84. Before, it reached 1.64. A factor of 0.6 without temperatures gives a scale of 1.18, and 0.55 for a median.

## The stretch had a discontinuity

Scores that deviated by under one code (0.07 logits) were stretched to four, and slightly wider ones were not, so rounding to codes cost them their ranking. The table has the teacher's correlation with the truth in round 12, for 200 fixed honest sites whose own correlation is 0.5. A median has 0.988.

| Deviation of the scores in logits | 0.065 | 0.08 | 0.12 | 0.2 | 0.3 |
|---|---|---|---|---|---|
| Before | 0.975 | 0.975 | 0.976 | 0.975 | 0.975 |
| Reviewed | 0.969 | **0.866** | **0.924** | 0.957 | 0.967 |
| Fixed | 0.975 | 0.975 | 0.976 | 0.958 | 0.971 |

In closed loops with flat scores, the scale also decayed to the threshold and then jumped, repeatedly. A threshold of 2.4 codes was no remedy: it lowered the AUROC of the first long run below from 0.840 to 0.814. The fixed rule stretches a first release, and later only scores with under half of the parent's deviation.

## A hidden push exceeds a median's worst

**This misses the goal that no attack shifts the rule further than the worst shifts a median.** Faulty sites share a new Gaussian error of 0.15 to 0.6 logits on ordinary images in each round, and add 0.5 to 2 logits on 40 targets. The error hides them from the scan, and converged families are no longer limited. The table has the largest shift in logits over 10 consecutive rounds of 60, for the worst of the two to five variants tried. The median gets a push of 3 logits.

| Training noise | Before | Reviewed | Median | Memorizing sites: before | Reviewed | Median |
|---|---|---|---|---|---|---|
| 0.1 | 0.010 | **0.035** | 0.025 | 0.08 | 0.07 | 0.12 |
| 0.15 | 0.022 | 0.031 | 0.036 | 0.04 | **0.19** | 0.17 |
| 0.2 | 0.017 | 0.034 | 0.047 | 0.07 | **0.23** | 0.22 |
| 0.3 | 0.032 | **0.105** | 0.069 | 0.08 | **0.43** | 0.33 |
| 0.45 | 0.058 | **0.158** | 0.102 | 0.10 | 0.48 | 0.48 |

Four runs on seeds 11 and 12 gave 1.04 to 1.32 times the median's shift. Two runs of the fixed rule gave the same figures as the reviewed one. A shared error along the honest sites' own features gave 0.40 with memorizing sites at a noise of 0.3, and 0.26 before.

| Remedy tried | Shift over the median's | Cost with only honest sites |
|---|---|---|
| Still limit a family whose weight would be under 1/8 | 0.2 to 0.6 for large shared errors. An error of 0.15 logits, or one along the features, evades it: 1.03 and 1.23 | None on 12 runs with partial features and a noise of 0.1 |
| Multiply the floor on the weights by 0.65 | 0.70 to 1.04 on 9 runs | 0.0012 AUROC on average on those 12 runs, and at most 0.005 |

Neither was adopted. The first leaves the worst case nearly as it is. The second costs every network with differing models some accuracy, to remove an excess of about 0.1 logits under attack.

## Other attacks

No other attack moved the rule clearly further than the worst moved a median. Strong tilts, however, now pass nearly as they pass a median. The table has the largest change of a feature's slope, for pushes of 0.25 to 3 times the feature (0.25 and 1 at the two lowest noises).

| Training noise | 0.05 | 0.1 | 0.15 | 0.2 | 0.3 | 0.45 | 0.6 |
|---|---|---|---|---|---|---|---|
| Before | 0.05 | 0.09 | 0.19 | 0.37 | 0.62 | 0.89 | 0.97 |
| Reviewed | 0.05 | 0.19 | 0.45 | 0.64 | 0.83 | 1.02 | 0.94 |
| Median | 0.21 | 0.36 | 0.53 | 0.70 | 1.05 | 1.51 | 1.85 |

| Target | Attack | Before | Reviewed | Median |
|---|---|---|---|---|
| Force convergence, at a noise of 0.53 | Upload the honest mean plus a tilt of 0.4: slope | 0.76 | 1.11 | 1.71 |
| | Upload it plus a hidden push, with memorizing sites: shift | 0.10 | 0.55 | 0.57 |
| Prevent convergence, at a noise of 0.48 | Independent noise of 2 logits: level. The scatter rose only from 0.45 to 0.47 | 1.06 | 0.98 | 1.04 |
| The stretch, among flat sites | Multiply the logits by 3 or 0.5: level in rounds 156 to 200 | 0.90; 0.90 | 0.97; 0.98 | 0.81; 1.22 |
| A first release's level, at a noise of 1 | Offsets, noise or a factor: highest level | 1.10 | 1.14 | 1.08 |
| | The same sites without an attack | 1.06 | 1.06 | 0.86 |
| Level | Add 0.15 logits, or subtract it | 1.32; 0.77 | 1.33; 0.78 | 1.50; 0.75 |

Independent noise raised the step by at most 16%. Alternating offsets and tilts did not raise it.

## Honest sites

These runs of the reviewed rule, on seeds 11 and 12, showed no oscillation. Figures are of the last quarter of the rounds. The teacher's AUROC was within 0.002 of the median's in each.

| Case | Rounds | Level | Median | Scale | Median |
|---|---|---|---|---|---|
| 200 sites | 1,000 | 0.98 | 1.00 | 1.54 | 1.55 |
| e = 0.01 | 1,000 | 0.96 | 1.07 | 1.41 | 1.49 |
| 40 sites | 800 | 0.99 | 1.05 | 1.49 | 1.49 |
| 600 sites | 600 | 0.99 | 1.01 | 1.52 | 1.54 |
| All sites upload a new model in every tenth round | 800 | 0.99 | 1.01 | 1.54 | 1.56 |
| A tenth of them do so in each round | 800 | 0.99 | 1.02 | 1.54 | 1.56 |
| A noise of 0.52, converged in 86% of the rounds | 800 | 0.95 | 1.01 | 1.52 | 1.54 |
| 8-bit votes | 800 | 1.06 | 1.00 | 1.55 | 1.55 |

These cases miss a goal:

- **A teacher that spans under one code loses part of its ranking.** With partial features, e = 0.01 and a noise of 0.05, the scale falls to 0.06 logits. After 1,000 rounds on seed 11, the fixed rule has an AUROC of 0.835 and a level of 0.75, and the median 0.874 and 0.95. Before, the rule had 0.784 and 0.43.
- **With partial features and e = 0.01, the level rises slowly.** On seed 13 the reviewed rule reached 1.21 after 2,000 rounds, and the median 0.97. On seed 12 it reached 1.18 after 1,000, against 2.04 before. The fixed rule has 0.95 there and is still rising; it was not run further.
- **8-bit votes raise the level to 1.39 at e = 0.01,** as they did before. The cause was not isolated. A cluster uses that format only to finish a round that an earlier release opened.

## The privacy derivation

The review found no error in the bounds, at 6b82ffe or 55466e7. The per-cell mechanism, the noise key and the serialized statistics have not changed since 7caaf71.

| Change | What it reads |
|---|---|
| The floor on the weights, and the end of family limits and of sharpening | The sampled votes and the ranges |
| The trimmed mean | The same, and the fault budget |
| The stretch, and a first release's lift | The same, and the parent's noisy state on the sample |
| The rounding bias | The round's vote format and the sampled votes |
| The gain | The sample's centers, its vote counts and the settings |
| Disputes | The sample and the reference images |
| The scan's selection | All images without noise, which the derivation already states as its condition |

All of these reach the sums only through the sites' gains, offsets, weights and groups, or the finding's parameters, and the noise key covers those. A stretch magnifies votes before they are clipped, so it leaves the sensitivity as it is. The rewritten noise tables gave the same 10,000,000 samples as before, and the audits of the ledger, the noise and a missed upload pass.

On the fixed rule, a missed upload among 40 sites gave an R² of at most 0.03 (standard error 0.01, worst site 0.19): `departure_leak.py --population cohorts --seed 77 --sites 40 --trials 16 --branches 1 --event "missed upload"`. Larger networks were not measured again.

## The tests

| Change since 7caaf71 | Verdict |
|---|---|
| A resting teacher may change 16% of its labels, not 10% | **Weaker.** The measured share rose from 8.4% to 14.2%. The higher gain of flat teachers is intended, but it enlarges the patches of such findings |
| Faulty sites may raise the longest move by 70%, not 60% | **Weaker,** and tolerable. The worst ratio rose from 1.54 to 1.67, at a deviation of 0.1, where the move is half of that at 0.3. The limit follows the measurement, and is no derived bound |
| The test of a provisional level above one half was deleted | Justified: the cap that it tested is gone. Its replacements cover 20 cases, but none with an honest prevalence above 0.3 |
| The closed loop's limits, and the level of very noisy sites | Stricter: the teacher's AUROC from 0.015 to 0.006, the students' from 0.01 to 0.002, the log loss from 0.003 to 0.001, and the level from 0.05 to 0.015 |
| The screening of uploads | Moved unchanged |

The other changes add tests or follow renamed functions. Commit 55466e7 adds a test for each of the two defects. No test or benchmark scenario covers the hidden push among converged sites.
