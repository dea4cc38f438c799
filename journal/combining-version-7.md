# Version 7 of the combining rule

Version 7 only fixes bugs. Each has its own entry:

- [A few shared images set the specialists' scale](bugs/few-shared-images-set-specialists-scale.md)
- [Colluders set the level of a sparse finding](bugs/colluders-calibrate-sparse-finding.md)
- [Agreeing sites were disputed](bugs/agreeing-sites-are-disputed.md)
- [Frozen labels returned as trusted](bugs/frozen-labels-return-as-trusted.md)
- [The projection left the votes](bugs/projection-leaves-the-votes.md)
- [Its fix withheld most rows of hard class labels](hard-class-labels.md)
- [Colluders widened the window](bugs/image-types-widen-the-window.md)
- [Dominant colluders escaped their limit](bugs/dominant-colluders-escape-their-limit.md)
- [Split votes got labels near 1](bugs/split-votes-get-labels-near-1.md)
- [A frozen class returned after an upgrade](bugs/frozen-class-returns-after-upgrade.md)
- [The longest step exceeded the guarantee](bugs/longest-step-exceeds-guarantee.md)
- [A common image type hid dominant colluders](bugs/common-image-type-hides-colluders.md)
- [Held centers widened the window](bugs/held-centers-widen-the-window.md)

[A constant offset keeps labels provisional](bugs/constant-offset-keeps-labels-provisional.md) is a cost of this version, and stays open.

## What it costs

The version keys the noise, so every figure also has other noise. The closed loop and the generated networks ran before the fix of the widened window, and the others after it. No population with real images was run.

| Benchmark | Version 6 | Version 7 |
|---|---|---|
| Open loop, seed 606, `skill`, `records` and `cohorts`: AUROC below the oracle, worst attack | 0.0087, 0.0098, 0.0071 | 0.0101, 0.0109, 0.0071 |
| The same without an attack, below the better baseline | 0.0010, 0.0113, 0.0021 | 0.0010, 0.0114, 0.0020 |
| The same, average precision on `skill` | 0.021 | 0.031 |
| Closed loop, seed 606, 13 honest populations: teacher's AUROC | | Up to 0.0016 lower |
| Closed loop, 49 scenarios: withheld labels | | None |
| Closed loop, ever harder attack on few images: worst 10 rounds over a median's | 0.86 | 1.26 |
| The same, the six other attacks on few images | 0.17 to 0.56 | 0.04 to 0.51 |
| Label types, 24 cases of three seeds: accuracy | | From 0.0026 lower to 0.0017 higher |
| Label types: withheld rows, worst seed | None | Under 0.01% |
| Generated networks with wrong labels, of 240 | 54 | 2, before the raw guard had priority |
| Their trusted share | 69% | 66% |

The rows on few images compare a shift with the rule's own noise, and an earlier run of version 6 had 0.59 where this one has 0.86. The manual's earlier run also had 0.032 for the precision on `skill`. We did not run further seeds.

The generator changed slightly between its two runs, which accounts for part of the lower trusted share. Of its two failures, the raw guard's priority removed one, and the other is a single label 3.1 logits from its votes. The generator finds the frozen labels, the projection and a wrong calibration on 0.5.0, but the attack with similar images succeeds too rarely in it, so that has its own test.

### After the last three fixes

| Benchmark | Result |
|---|---|
| Label types, 48 cases of three seeds | Under 0.01% of the rows withheld. Without an attack, from 0.010 below the mean to 0.006 above |
| Open loop, seed 606: AUROC below the oracle, worst attack | 0.0101, 0.0109, 0.0069. The summaries of `skill` and `records` equal those just before the fixes; we did not compare `cohorts` |
| Closed loop, 26 scenarios: all attacks on the level, along a feature and on few images, and three honest populations | No withheld label. The honest teachers' AUROCs equal the manual's. The other scenarios were not repeated |
| The same, ever harder attack on few images: worst 10 rounds and worst round, over a median's | 0.51 and 2.18, against 1.26 and 1.92 |

We attribute the last row to other noise, not to the fixes: they act on a binary finding only where the fault budget exceeds 30% of the votes, and it is 15% there.

## Privacy

A model that wrote none of it read the changes before the fix of the widened window, and found no gap:

- The precondition, the dispute test and the vote spread read only the secret pool.
- The two guards are still two clamps, each to limits that one vote moves by at most M, so their order does not matter to the sensitivity.
- The support is a minimum of one more count that one vote changes by at most 1.
- A stale cell's test replaces its update. It keeps the mark of having had a quorum, so it has no third first release.
- The limit on a move, the count of missed rounds and the withholding of a row are post-processing.

The later fix reads the pool, the group limits and the previous noisy state. The ledger's audit passes.

Another model, which had written neither, read that fix, the limit on a rise, and the median's window for a falling center. It found no gap in the bounds:

- The table of highest labels reads the uncalibrated votes of the sample, whose levels are equal for neighbours. The projection combines it only with the noisy state.
- A falling center's window depends on the parent's run length, which follows from released integers, the vote count and the fault budget. The two radii still add up to W, and the rounding term reads only the total weight. The sensitivity test had not passed run lengths; it now does.
- A row's tier could turn another class's next update into a retest. That is one pass at the same precision either way, and K classes are charged in full.
- Step 1 of the derivation omitted that the statistics read the scan's limits. Its last condition covered that, and the step now says so.

That model then wrote the last three fixes, so only their author has checked these. The choice of dominant sites reads the sample and the scan's limits. The redistribution is post-processing, but a label can now equal the table's limit, which reveals a quantile of the pool's unprotected votes. The mark of a lowered tier changes only whether a pass is an update or a retest, and no cell gets a further first release.

## Attempts on other known bugs

| Bug | Attempt | Result |
|---|---|---|
| Few honest votes in a wide window | A cell's quorum of b + 20 if the window has 48 codes | 2 of 600 histories fail instead of 3, and the trusted share falls from 97% to 95%, in one history to 5% |
| The same | A raw guard with a margin of 3, 4 or 6 votes in wide windows | 3, 2 and 2 of the 3 failing histories still fail |
| A small offset on added images | A higher quorum | With 35, 46, 60 and 80 voters of 100, labels move 1.10, 0.97, 0.51 and 0.38 times as far as a median. The goal of 0.5 would need over 60% of all sites |
| Provisional labels with `clip_radius_logits = 0.5` | A longer radius for the unlimited sites' support | That radius is the cause: 42% are trusted with 2/3 of a width, 65% with one width, and 89% without the condition. It stays, because it keeps large offsets on added images from being trusted |

We made no attempt on a pool with one positive.

### The step before the scan

In the expected-to-fail test, 30 of 200 sites add 4 logits to 40 images, and there is no noise. A figure is the labels' shift over a median's, in the attack's first four rounds. That median moves by 0.14 logits if the sites deviate by 0.7, and by 0.01 if they deviate by 0.05.

| Rule | Deviation 0.7 | Deviation 0.05 |
|---|---|---|
| **Unchanged** | 1.25, 0.20, 0.17, 0.04 | 1.92 in each |
| Half of the step, unless a cell's sum exceeds what the fault budget can add | 0.60, 0.49, 0.31, 0.21 | 1.74 in each |
| A scan before every publication | At most 0.05 | 0 |

Half of the step does not help precise sites, and halves how fast every label follows a small honest change. The scan first removes the step, but [adds about 10 s](scan-order.md) to every teacher wait at 600 sites, for a shift of 0.18 logits in one version. Scanning first only on suspicion needs a cheap signal, and by our estimate the released sums give none: with the default noise, the attack moves one by about one standard deviation, on 40 of up to a million images. So the bug stays open.

A test requires 20 labels of a flat finding to follow a large change within 18 rounds. It passes with the shipped noise key, but with only 8 of 20 secrets on 0.5.0, and 4 of 20 now; the slowest label needed 34 rounds. A second test therefore bounds the share of late labels.
