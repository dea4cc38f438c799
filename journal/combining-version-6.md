# Version 6 of the combining rule

Version 5 had fifteen known ways to publish a wrong label. A review with prototypes found that no simpler rule beat it at the same privacy loss (a rank-based draw failed 125 of 200 random histories, and a weighted one learned half as fast), so this version keeps the rule and fixes the five causes that have a fix. The others are [limits](../docs/combining.md#limits). Figures marked *prototype* come from that review.

## The state has 24 bits

The fixes need a run length (4 bits), the evidence of the support test (3) and one flag. We counted a packing into the old 16 bits: 248 of the low byte's 256 values, without the evidence, and without a deadband for moving cells. So a state is now a `uint32`. A node's parent state takes 4 bytes per cell instead of 2. The `residuals` file has a third byte plane, whose presence identifies the format, so no metadata changed.

A stored cell of the old tier `SATURATED` has a center that is several logits off. Loading it as trusted would publish that, and loading it as empty would repeat first releases that the ledger does not charge. It loads as unverified: it moves toward the votes, and returns when it passes a retest.

## Far labels at a bare quorum

The first support test passed 0.9% of the centers without support, so 27 of 10,000 attacked cells got a trusted label over 3 logits from every honest vote.

| Test | Far labels | Attacked positives withheld in round 4 |
|---|---|---|
| Version 5: one test at 2.4 deviations | 27 | 2.6% |
| One test at 4.75 deviations (*prototype*) | 0 | 12% |
| A CUSUM over successive tests of one center | 0 | 2.2% |

A cell with evidence is tested in every round and does not move, so all of its evidence is about one center.

One test in a first release leaves many honest cells provisional: on a roster of 20, 77% were trusted after three rounds. We first replaced the last refinement by a second test, which gave 92%. **That was wrong:** an attack on added images then moved labels 0.54 times as far as a median, instead of 0.28. A cell that starts with a quorum never restarts, so three more tests now come out of the ten passes that the ledger reserves for its restart.

We also suspected the cells just above 2b + 24 votes, which have no test. None of 58,000 attacked ones was far, so that limit stays.

With a fault budget under 4 and the default noise, not even unanimous votes pass, and version 5 skipped the test: 8 honest sites got 8% wrong labels. The quorum now includes b + 16 votes there, which makes stored clusters provisional, and new settings like these are refused.

## Stale and slow cells

A provisional cell now restarts at its first quorum, not at 2b + 24 votes. A roster that is set after a provisional version gets 99% of its labels trusted, instead of 86%. The price is that a cell that fails its test has no restart left, and must move to the votes by updates.

A cell's window widens after a run of large sums. The figures are the rounds to follow 90% of a change on few images:

| Design | Roster of 40 | Flat finding | Largest overshoot, logits |
|---|---|---|---|
| Version 5 | 21 | Over 60 | 0.4 |
| Factors 2, 4, 8, 16; a small sum leaves 3/5 of the run | 8 | 21 | 1.1 |
| The same factors; only a sum under 1/5 of the radius ends the run | 7 | 15 | 1.2 |
| Factors 3 and 9 | 7 | 12 | 0.9 |

Two conditions came later, and make that 8 and 14 rounds. A sum that the fault budget can explain extends no run. Nor does one under 2 deviations of the noise: without that, noise widened windows among 34 sites with weak findings, and the quality history raised 36 false alerts in 30 rounds. Even so, faulty sites with all the weight took a label 13 codes outside the honest votes in a window of 3, so the guarantee names the wider window.

Two histories with widely scattered negatives still fail the property test. Their window is 4 logits wide, and 6 faulty votes meet 16 or 17 honest ones. Without sharpening they have 7 and 4 wrong labels instead of 50 and 11, which is still too many for the second.

## Attacks on all added images

If 15 of 35 voters raise every added image, the sample has those images, so the scan takes the group for an ordinary one. The search for correlated groups missed it too: the center lay between the two sides, so the 20 honest voters also had a common residual, which widened the spread that the separation is measured in. Residuals on such images are now measured from the majority. The table has the shift over a median's, for 400 added images and three seeds, and the wrong labels of one history in which 39 scattered honest votes meet 30 tight faulty ones.

| Reference point | +3 logits | +2 | +1 | Wrong labels |
|---|---|---|---|---|
| The center | 1.09 | 1.36 | 1.14 | 0 |
| The shortest range with a majority | 0.42 | 0.27 | 0.50 | 40 |
| The median of the larger of two clusters | 0.69 | 0.54 | 0.31 | 90 |
| A mean shift from the median | 0.36 | 0.77 | 1.11 | 24 |

The shortest range looked best until that history: tight faulty votes capture it, and the honest voters become the group. We chose the mean shift, and accept it only if it lies on the far side of the center from the minority. That history then has 9 wrong labels, where the center alone gives none; with the same condition, the shortest range has 32. Offsets of 1 and 2 logits stay at 1.18 and 0.81, and an attack on half of all images at 0.77, because no group is found.

Detection alone left +6 logits at 2.3 times a median's shift on the 13% of cells that were trusted, because the guards count limited votes, and slow the center's return. The support test therefore also asks the unlimited sites for support within 2/3 of a width. That leaves 2% trusted, at 0.87; with +3 logits, it leaves 77% at 0.17, and with -3, 72% at 0.53.

## Equal groups, and image types

Two groups dispute a finding if the order statistics of the biases, b/3 ranks to each side of the median, differ by 2 logits. A margin of b/2 ranks would be what faulty sites can move the median by, but then 15 colluders who join 42 of 85 honest sites could have a finding withheld. The groups must also differ on the images that matter, because sites that differ by 5 logits on clear negatives and agree on the positives deserve their labels.

A biased majority of one image type cannot be told from a type with more disease, so it only raises a notice.

## The whole pool

An upload's sample slice now has the whole pool, and the analysis reads 2,000 of its images unless screening on them costs the quorum. With 1,000,000 images, the calculated chance of no positive at a prevalence of 0.05% falls from 37% to 0.7%. Always analyzing the pool would multiply the analysis by up to five, and reading it from the shards on demand would read every shard in each round that has an untrained finding.

The cost is a sample slice of 200 kB instead of 40 kB for 20 findings, 1.6% more per upload. Every node caches all sample slices, which is 120 MB instead of 24 MB for 600 sites. A node that fetched only its own findings would not pay that.

## Constant uploads

With constant uploads, the teacher lost sensitivity, because only version 1 had the level correction. We measured heads on three pretrained backbones for 1,699 chest X-rays (Cohen, Morrison and Dao's COVID-19 image data collection) and on two for 3,027 brain MRI slices, at 12 and 40 label-skewed sites, with three seeds. Cells are X-ray / MRI at 12 sites, averaged over the findings.

| Design | Version 1's sensitivity | Its change | Version 1's log loss | The same on `digits` |
|---|---|---|---|---|
| Only in version 1 | 0.58 / 0.63 | -0.002 / -0.055 | 0.399 / 0.276 | 0.1165 |
| No correction | 0.57 / 0.57 | +0.019 / +0.008 | 0.405 / 0.281 | 0.1217 |
| None, and sharpening up to a correlation of 0.9 | 0.57 / 0.60 | | 0.402 / 0.275 | 0.1209 |
| **Held until the votes cover half of it** | 0.60 / 0.63 | 0.000 / +0.004 | 0.399 / 0.276 | 0.1162 |
| Only in version 1, without sharpening | 0.53 / 0.58 | -0.006 / -0.056 | 0.408 / 0.283 | |

The change is after 24 rounds, and after 48 for the chosen design. At 40 sites, it went from -0.011 / -0.073 to +0.013 / +0.007. A single finding of a single run still changes by 0.02 on average, in either direction: it has 150 to 400 positives, and the secret weights change.

We wanted to delete the correction, but that costs log loss on rare findings. We also guessed that version 1 had not converged; ten refinements instead of four did not improve its log loss. The secret weights explain the gap to later versions.

The correction may only hold the parent's level, because sites that distill slowly would multiply anything more. It needs one bit of state: without it, noisy sites whose scores fall would bring the correction back, and it would resist the fall by up to 0.25/e logits. The cost is that merely noisy sites that never distill keep a level up to 0.25 logits too high.

**The sharpening stays.** The review suggested removing it. On the real features, that lowered version 1's sensitivity by 0.05 at 12 sites and by 0.07 to 0.13 at 40, where the log loss rose from 0.452 / 0.337 to 0.482 / 0.366.

## What it costs elsewhere

Both versions ran the benchmarks with seed 606. Their noise keys differ, so small differences are noise.

| Figure | Version 5 | Version 6 |
|---|---|---|
| Closed loop without `backbones`: worst AUROC below the better baseline | 0.010 | 0.010 |
| Level on `half` 0.5 | 0.78 | 0.87 |
| Version 1's log loss on `digits`, 24 / 200 sites | 0.1807 / 0.1672 | 0.1813 / 0.1680 |
| Rounds to follow a local change | 11 | 7 |
| Attack on few images over a median's shift; among precise sites | 1.30; 4.76 | 0.59; 6.69 |
| Open loop, `pretrained` / `skill`, no attack: AUROC below the better baseline | 0.002 / 0.001 | 0.006 / 0.001 |
| The same, average precision | 0.025 / 0.029 | 0.024 / 0.032 |
| Worst attack: average precision below the oracle | 0.066 / 0.166 | 0.068 / 0.165 |
| Wrong labels per million in 200 random histories, before the last two conditions on runs and modes | 21 | 16 |
| CPU time of one shard's update for 600 sites, three alternating runs on a busy machine | 60, 63, 77 ms | 64, 62, 60 ms |

We then turned off one change at a time, on `pretrained` without an attack. The figures are the gaps to the oracle in round 4.

| Without | AUROC | Average precision |
|---|---|---|
| Nothing | 0.0060 | 0.0135 |
| Widened windows | 0.0060 | 0.0135 |
| The held level correction | 0.0057 | 0.0135 |
| Residuals from the mode | 0.0060 | 0.0222 |
| The unlimited sites' support | 0.0060 | 0.0135 |
| Sharpening | 0.0063 | 0.0260 |

None of them explains the AUROC on `pretrained`. We suspect the noise on its rarest finding, but have not run other seeds. Nor have we run the ablations in the closed loop, the loops of 1,500 rounds, or the patch size.
