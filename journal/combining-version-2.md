# Version 2 of the combining rule

[Version 1](combining-rule.md) missed most accuracy goals. Its filter removed honest families that the teacher needed, and the [tuned attacks](tuned-attacks.md) moved targeted cells further than they move a plain median. [docs/combining.md](../docs/combining.md) has the current figures.

## Method

A fast harness ran one finding at a time, without the audit, with the noise of the steady state. It used `tabular`, `cohorts`, `digits`, `waveforms` and `backbones`, and figures are in that order. The seeds were 0 and 1, and later also 101. `records` and seed 202 were first combined after the rule was frozen.

The *gap* is the oracle's macro AUROC minus the teacher's, and the *lead* is the teacher's minus the better baseline's with no attack; both are in thousandths. The *excess* is the worst added error over the better baseline's. Seeds and attacks differ between tables, so compare figures only within one table.

| Three seeds, all attacks on many images | Lead | Worst gap | Excess | Honest removed |
|---|---|---|---|---|
| Version 1 | 0.0 / -2.2 / -0.6 / -5.9 / -8.4 | 9 / 13 / 24 / 20 / 24 | .53 / .56 / .76 / .53 / .54 | 19% |
| Version 2 | -1.8 / -2.2 / 0.2 / -5.4 / -7.0 | 10 / 8 / 27 / 17 / 19 | .33 / .35 / .61 / .42 / .29 | 14% |

The worst attack on `digits` targets 100 images. The audit, which this harness omits, removes it. `tabular` lost some lead, because the families that version 1 removed there were weak.

## Calibration and the filter

The tuned attacks' entry proposed three defences.

| Change | Worst gap | Excess | Decision |
|---|---|---|---|
| Version 1 | 9 / 13 / 22 / 21 / 21 | .55 / .53 / .78 / .59 / .52 | |
| Equal slopes instead of equal variances | 9 / 11 / 22 / 21 / 19 | .42 / .40 / .74 / .52 / .48 | Kept |
| Residuals from the calibrated consensus, clipped to the kept range | 9 / 13 / 26 / 21 / 19 | .45 / .38 / .80 / .48 / .30 | Rejected: it sorts every image again |
| Equal slopes, and residual sizes instead of signs | 9 / 10 / 11 / 20 / 17 | .45 / .32 / .65 / .51 / .26 | Rejected, see below |
| Equal slopes, and both signs and sizes | 9 / 10 / 14 / 22 / 17 | .46 / .31 / .65 / .50 / .26 | Kept |

- **Equal slopes** made a robust scale unnecessary. A site's residual from its own line is then its residual from the consensus, so a flat vote has no bias that the filter cannot see. `tuned/flat-up` fell from 7 / 13 / 0 / 19 / 17 to 5 / 2 / -7 / 10 / 5, even with the filter off.
- **Sizes alone looked best, and were a trap.** An attack in which 75% of the sites push slightly and the rest far the other way has uncorrelated sizes. It reached 12 / 22 / 27 / 20 / 27, and 6 / 4 / 14 / 10 / 11 against both views. One blended feature failed like sizes alone.

| Further change | Its own effect | Decision |
|---|---|---|
| Separation 4 instead of 3.5 | Worst gap from 10 / 8 / 27 / 15 / 19 to 10 / 7 / 27 / 15 / 17; lead on `tabular` from -1.0 to -1.9 | Kept |
| Two groups instead of three | Worst gap from 9 / 11 / 22 / 21 / 19 to 10 / 11 / 21 / 19 / 18 | Kept |
| One group | 10 / 10 / 21 / 18 / 16 | Rejected: one honest family would shield any less separated attacker |
| A larger reserve for images with few votes | Worst gap on `waveforms` from 21 to 15 | Kept |
| Weak sites fill that reserve, unless clearly inverted | Coverage of one finding of `digits` from 92% to 100% | Kept |
| The sites least similar to all others are a candidate group | Worst gap from 12 to 8 on `cohorts`, and from 20 to 18 on `backbones` | Kept |
| A lower threshold for that candidate | Lead from -2.2 to -3.4 on `cohorts`: the best honest networks are such sites too | Rejected |
| Remove part of a group, by its agreement or its separation | Worst gap 1 to 2 lower on `digits` and `backbones`, 2 higher on `tabular` | Rejected |
| Keep a group larger than the fault budget | Lead on `backbones` 0.4 higher | Rejected: attackers could join a family |
| Filtered sites vote again on cells that lack votes, instead of a reserve | Within 1 of the reserve everywhere | Rejected: it needs a second pass of the kernel |
| 75 candidates instead of 150 | No change in the harness, but a unit test's 90 colluders went undetected | Rejected |

**Admitting more weak sites opened a hole.** Extreme votes on a small roster used to fail screening only because their correlation was slightly negative, which an attacker can avoid. The reserve then kept the filter from removing them.

| A group may use up the reserve | Lead | Worst gap |
|---|---|---|
| Never | -1.8 / -2.2 / 0.2 / -5.4 / -7.0 | 11 / 8 / 29 / 17 / 17 |
| If its separation is at least 8 | -1.8 / -4.7 / 0.2 / -14.4 / -11.6 | 9 / 15 / 13 / 25 / 19 |
| If its median cosine is at least 0.6 | -1.8 / -2.2 / 0.2 / -8.3 / -7.0 | 8 / 6 / 11 / 21 / 12 |
| **At least 0.7 to 0.8; we use 0.75** | -1.8 / -2.2 / 0.2 / -5.4 / -7.0 | 8 / 6 / 11 / 17 / 12 |

A few honest sites are often widely separated, but they are not unanimous.

## The audit

Version 1 failed in three ways, and each got one search. The counts are findings on which the search named the attackers.

| Attack | Version 1's searches | New search | Result |
|---|---|---|---|
| Extreme votes on 18 images | 0 of 14 | A quarter of the evidence, at 1.35 times the threshold | 48 of 50 |
| A push hidden by moving together in size | 5 of 20 | The signs of the patterns, with their own whitening | 48 of 50 |
| A push of 0.7 or 1 deviation, masked by independent noise | 0 and 2 of 20 | Start from the sites that the others predict worst | 30 and 39 of 50 |

We had assumed that heavy tails of honest sites forced the audit's high threshold. The larger cause is overfitting: a search of 768 candidates reaches 0.8 to 1.3 of the threshold on honest votes, and one candidate chosen beforehand only 0.55 to 0.77. On 150 findings with no attack, the three new searches named a group twice, and version 1's searches nine times.

Fitting the whitening to 20,000 images instead of 2,000 gained nothing. A ridge of 0.05 with it detected fewer attacks.

## Accuracy with no attack: no gain found

With the filter and the noise off, the lead on seeds 0 and 1 is still -3.2 / -1.7 / -0.4 / -5.3 / -2.8. The 15% trimmed mean averages probabilities, which raises the images on which sites disagree, and those are more often positive. A central order statistic ignores disagreement.

| Attempt | Change of AUROC | Why it was rejected |
|---|---|---|
| The mean of calibrated probabilities | +1.3 / +1.2 / -4.3 / +5.2 / +3.5 | One vote can move it anywhere |
| Trim only `b` from the top, and the rest from the bottom | +0.1 / +0.8 / -0.6 / +2.1 / +0.7 | Excess rose from .32 / .34 / .60 / .41 / .28 to .45 / .44 / .65 / .67 / .39 |
| Drop the half of the sites with the lowest slopes | +5.7 / +1.4 / +3.5 / +2.9 / -0.5 | Attackers choose their slope, so their share would double |
| Drop the half least correlated with the consensus | -1.6 / +1.0 / +1.3 / +0.5 / -2.4 | No gain |
| Drop the half with the most independent errors | -8.9 / -1.5 / -9.3 / -1.8 / -2.8 | Those are the best models |
| Equal weight for each true model family | +0.1 / -5.8 / -2.3 / -0.5 / +1.1 | No gain, even with known families |
| 20% less noise, as from slower smoothing | +0.3 on average | The teacher would follow changes more slowly |

## The held-out evaluation

Both versions on seed 202, in the full benchmark. Version 1 ran only five attacks (three tuned ones, `masked/halves` and `defect/round-8`), so its worst cases are lower bounds, and its ratios have slightly smaller denominators.

| | Version 1, 5 attacks | Version 2, 52 attacks |
|---|---|---|
| Lead | -1.4 / -4.5 / 0.3 / -6.8 / -4.5 | -1.8 / -4.9 / -0.2 / -7.3 / -4.0 |
| Worst gap | 10 / 18 / 13 / 15 / 18 | 18 / 13 / 11 / 23 / 13 |
| Excess | .51 / .54 / .56 / .49 / .48 | .43 / .33 / .50 / .45 / .25 |
| Concentrated shift over the median's | 1.17 / 1.09 / 1.30 / 1.40 / 1.05 | .94 / .81 / .90 / .71 / 1.06 |
| Honest votes removed with no attack | 17% / 33% / 19% / 33% / 12% | 9% / 26% / 17% / 24% / 11% |

Accuracy with no attack did not improve. **The worst gap got worse on `tabular` and `waveforms`,** mainly because a unanimous group may use up the reserve: its removal withholds the cells on which honest sites abstain, and those are often the positives. That exception is a trade-off, which tuning had shown as a gain almost everywhere. The worst gap of four attacks, with `records` last:

| Exception for unanimous groups | Worst gap |
|---|---|
| On | 18 / 10 / 10 / 23 / 11 / 6 |
| Off | 15 / 12 / 10 / 16 / 9 / 15 |

With 40 sites, the worst gap is 63 / 82 / 28 / 99 / 32, against 61 / 65 / 8 / 86 / 31 for version 1. We did not change the frozen rule. The next thing to try is to let a removed group vote on the cells that would otherwise be withheld: we rejected that before the exception existed, on attacks that did not include extreme votes.

## Ablations

Each step alone, and the frozen rule without it: `benchmarks/accuracy.py ablations` on `tabular`, `digits` and `records`, seed 202, 20 rounds. The attacks are `broken/shuffled`, `extreme/rank`, `masked/rank`, `withhold/positives` and `concentrated/1.5`. Gaps are in AUROC here, and shifts in logits.

| Variant | Gap, no attack | Error, no attack | Worst gap | Worst error | Concentrated shift |
| --- | --- | --- | --- | --- | --- |
| trim only | -0.0002 | 0.395 | 0.0744 | 0.623 | 0.39 |
| trim and screening | 0.0000 | 0.392 | 0.0319 | 0.470 | 0.38 |
| trim and collusion filter | -0.0011 | 0.393 | 0.0115 | 0.456 | 0.38 |
| trim and calibration | -0.0005 | 0.354 | 0.0436 | 0.563 | 0.41 |
| trim and audit | -0.0003 | 0.394 | 0.0650 | 0.630 | 0.07 |
| **all four** | -0.0009 | 0.350 | 0.0087 | 0.393 | 0.08 |
| without screening | -0.0007 | 0.353 | 0.0088 | 0.418 | 0.09 |
| without collusion filter | -0.0003 | 0.354 | 0.0150 | 0.420 | 0.08 |
| without calibration | -0.0007 | 0.390 | 0.0146 | 0.432 | 0.07 |
| without audit | -0.0005 | 0.350 | 0.0091 | 0.389 | 0.41 |
| `quorum_margin` 20 | 0.0110 | 0.396 | 0.0298 | 0.456 | 0.10 |
| `smoothing_factor` 0.25 | 0.0001 | 0.354 | 0.0100 | 0.399 | 0.04 |
| without noise | -0.0014 | 0.347 | 0.0073 | 0.386 | 0.08 |

The filter gains most against attacks, calibration most in error, and only the audit reduces the shift. Screening no longer lowers the worst gap once the filter is on, but it lowers the worst error. The smoothed noise costs about 0.001.

## What remains

- **Abstention sets a floor that no filter can lower.** A roster of 60 has a quorum of 40, and about 36 of its 51 honest members vote on the most unusual images. Removing exactly the bad sites leaves a gap of 7 / 5 / 1 / 17 / 8. Publishing those cells would break the guarantee.
- **Copies of the majority family** pass the filter, while it removes a useful minority. That is the worst attack on `backbones`.
- **A concentrated attack that the audit misses** moves its cells about as far as it moves the median. Of 13 attacks adapted to the new audit, the strongest on 0.3% of the images copies one honest family and adds a small common error (0.73 of the median's shift). Extreme votes on 4 images reach 0.90. Both are in the benchmark. The adapted attacks have the same author as the rule.

## Cost and upgrade

The second similarity matrix adds about 0.2 core-seconds for 600 sites and 20 findings. A block inverse and computing the standard scores once save more: in four alternating runs on a loaded machine, the statistics took 1.09 to 1.30 core-seconds, against 1.30 to 1.43 for version 1. The kernel is unchanged.

The versions differ only in how they derive the site statistics and the exclusions. Both are recorded once per round, so a node of version 2 finishes a round of version 1, and the noise key does not contain the rule's version. A three-node cluster of release 0.1.0 published every round while its nodes were upgraded one at a time, each in the middle of a round.
