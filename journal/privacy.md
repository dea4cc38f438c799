# Noise, and what it can promise

A trimmed mean hides little. Readers see every version, up to 90 sites collude, and the smoothing can be
undone. The question was which noise to add, where, and what can honestly be claimed for it.
`docs/privacy.md` has the current guarantee and figures. The sections up to [Version 3](#version-3-the-guarantee)
describe versions 1 and 2 of the rule.

## What the prototype showed

These are prototype measurements on synthetic votes. The *error ratio* is the error of the best linear
reconstruction of a site's votes, relative to a guess from the consensus: 1 means nothing was learned.

| Scheme | Result |
|---|---|
| No noise | Subtracting the teachers around a departure gave a ratio of 0.22, exact but for the trimmed votes. A median equalled some site's vote in every cell |
| One fixed noise value per cell | 0.22: it cancels in the subtraction |
| Noise keyed by the set of contributors | 0.84 after 720 rounds; colluders vary the set to collect new draws |
| A fixed offset per site, before the trim | Holds for ever, but at useful strength it quadrupled the attackers' bias, and sampling cost 85 to 220 core-seconds a round |
| Noise that grows with time | A finite lifetime epsilon of 4, but 53 times the noise after a year |
| Exponential-mechanism median | Slightly more accurate with 600 voters; nearly twice the error with 220 under attack |
| **Fresh noise on a clipped sum, before smoothing** | 1.00 after one round and 0.97 after 720, for 0.0001 AUROC. Chosen |

Clipping around the previous, already noisy value cut the sensitivity by four at no privacy cost. At equal
epsilon, protecting an image's 20 values for a year cost 0.25 AUROC, and protecting a whole upload left
a teacher at chance level. So the unit of privacy is one value, and the documents say so.

## Decisions in the product

**Integer noise from a key.** Floating-point samplers differ between CPUs, and a shard that is computed
twice with two results gives a reader two draws. Each cell takes 64 bits of a BLAKE3 stream at its own
offset and inverts an integer table. The table's rounding, about 1e-15 per sample, is negligible beside
delta. The prototype used AES-CTR; BLAKE3 can seek, which removed the block alignment code.

**First releases.** They cannot be clipped, and cost 21 updates. Scaling their noise to match would put
1.5 logits of noise on the first teacher. Charging every version for one would overstate the loss 21
times. Each cell has exactly one first release, in an unknown version, so the manifest adds the largest
surcharge of any version once. The state keeps its release count while a cell is withheld; otherwise
colluders could force a new first release by abstaining.

**The manifest records the lowest tier.** Recording the tier that cells really had would publish vote
counts. The report scales that one figure to the other tiers.

**Accounting library.** The first version called `dp-accounting` at run time. Importing it cost a node
82 MB and up to 4 s of the GIL, and its version pins broke PyTorch in a site's environment. OpenDP
imported in 0.2 s, but installs 265 MB and raised an overflow error for very small noise. The product now
adds the zCDP losses and converts them with one formula, and the tests compare the result with
`dp-accounting`: with its Renyi accountant to 0.1%, and with the exact loss distribution of the discrete
Gaussian, which the reported epsilon exceeds by less than 10%.

## The audit of the noise

The measured influence of one vote is 0.99 times the claim in all 13 cases, so the claim is tight.

The differencing check was wrong at first. When the smoothing factor fell from 1/4 to 1/8, it passed even
with the noise off, because the state's rounding then hid a single vote. The test that injects defects
caught this. The check now runs without smoothing.

The scan for a marked site's predictions was checked the same way: it finds nine planted encodings, and
it failed when the encryption of fragments was removed.

## Departures

The prototype predicted that a reader who pools a million images recovers a departed site's model almost
entirely within a day (an error ratio of 0.15, or an R² of 98%). Against the product, with the other sites
frozen and the collusion filter off, the reader recovered 64%. The likely reason for the difference is
that real models are not linear in the reader's features, and that only 192 central votes are kept.

| Countermeasure | Effect in that worst case | Decision |
|---|---|---|
| Batches of 10 | mean R² from 64% to 14%, but 61% for one member | built: `petrel site schedule` |
| More noise | the pooled variance falls with the number of images and rounds, so no usable amount helps | rejected |
| Fading a site out over many rounds | the reader compares the rounds before and after the fade | not built |

The first runs had the filter on and showed only 8%, which looked like a solved problem. The filter had
removed 45% of the sites, so some of the departed sites had never counted, and its choice changes with
every sample. The documents therefore lead with the run without it. When sites retrain, their drift is as
large as one departure, and four departures per row could not separate the cases. These runs used early
revisions of the filter and the calibration, with the final noise and smoothing.

## The collusion audit reads outside the pool

The proof needs every decision about a site to depend only on the secret pool. The collusion audit cannot
meet that, since its purpose is to see the images that the sample misses. Its threshold has a keyed
jitter, but which sites it names also depends on the values, so the guarantee is stated as conditional on
its result. One extreme value changed that result in up to 33% of the trials on attacked images (15% and 19%
for two earlier revisions of the audit, on another seed). A reader
would see such a change only as a departure of some unnamed sites, but it is a real gap in the proof.

## Version 3: the guarantee

The weighted mean has no trim, so its sensitivity is the largest weight times the window. The rule
rescales each sum to an integer sensitivity and keeps one noise table, which makes a pass's cost exact.
Epsilon of one value for a year of hourly versions, with each part added in turn:

| Part | 480 counted votes | Any label |
|---|---|---|
| Version 2 | 46 | 390 |
| Noise on the mean constant up to 480 votes; updates only | 11.1 | 394 |
| Two first releases of ten passes | 11.4 | 395 |
| Less noise in versions 1 to 3 | 11.5 | 395 |

Small rosters gained little: 201 at 60 votes. The noise is relative to the window, which is now much
narrower; on those rosters that gain went to accuracy, not to privacy.

**The ledger stores discounts.** The first draft kept one total per vote count. A fork adds its lost
versions to the worst-case total only, so the other totals would have stayed too low. Each count now
stores how much less than the worst case it has spent, and any loss from outside counts for all. The
same review found that a fork undercharged: first releases are prepaid once, but a cell can make them
in both histories. The lost history now pays again.

**Auditing ten passes.** The black-box audit measures one pass's shift in noise deviations. For a first
release it is useless: the published center shows little of the early passes, so an uncharged pass would
go unseen. The ledger audit runs two neighbouring histories and shifts the second one's noise to repeat
the first one's integers. The shifts give the exact loss, which reaches over 95% of the claim, and any
difference between the states is a vote that bypassed the noise.

**Not built.** A gate that releases a finding only after its consensus has moved cut the prototype's
spent rho 2.5 to 5.6 times. Colluders can hold it open, so the bound stays, and a closed gate would
also freeze a concentrated attack's shift. Credit for the muting was not taken either: a site can stay
unmuted for months.

## Version 3: hiding an absence

One missed upload at 36 sites gave a regression on image features an R² of 0.70 above chance under
version 2, and 0.90 with the noise of a network of that size (`tests/privacy/test_missed_upload.py`).

### The reader

| Change | Reason |
|---|---|
| A filter over versions, fitted to other trials | The step now varies, so the smoothing cannot be undone by formula. The fit works for any rule |
| 128 shadow models in the basis, and as a prior | The basis holds 70% to 85% of a site's deviation |
| A second reader that learns the span of the deviations | It beats the filter from about 64 versions at 40 sites |
| Chance is the same site's score in the same run without the event | With other sites as the chance level, 12 events at 600 sites gave 0.12 ± 0.05, mostly from which sites were drawn. The paired errors are a third as large |

### The factors

Development runs: `tabular`, 40 sites, 100,000 images with the noise scaled to match 1,000,000, 24 events,
other sites as the chance level. Each figure is the best window up to 64 versions, ± 0.02 to 0.05.

| Factors | Mean | Missed upload | Departure | The 36-site test |
|---|---|---|---|---|
| None | 1 | 0.26 | 0.32 | 0.34 |
| Graded from 0.1 to 1, eight time scales | 0.55 | 0.14 | 0.17 | 0.12 |
| 40% muted, six time scales | 0.61 | 0.08 | 0.10 | 0.06 |
| 50% muted, with a ramp between the two values | 0.51 | 0.08 | 0.10 | |
| **50% muted** | 0.51 | 0.08 | 0.10 | 0.04 |

The filter alone got 0.08 of a departure in the last two rows; the span reader got the 0.10.

The noise is set by the largest weight, so accuracy pays for a low mean, while masking comes from the
variance. Two values have the most variance for their mean. To mask as much at any size, the odds of
being muted are 40 over the number of sites. The count is fixed, by rank, so that chance cannot mute
nearly all of a small roster. In a linear model of the reader, a share under 8% masked long windows
poorly, hence the floor of an eighth. Each time scale takes variance from the others: eight left 16% more
than six at 256 versions. Six in steps of four failed the 720-round test at 600 sites, so the steps are five.

The cost in AUROC, against no factors, on `skill`, `pretrained` and `backbones`
(`python benchmarks/accuracy.py goals --quick`, one secret, so ± 0.001 or more):

| Network | No attack | `quiet/half-push` |
|---|---|---|
| 600 sites with rosters of 60 or more | 0.0002, 0.0017, 0.0013 | 0.0002, -0.0008, 0.0011 |
| 40 sites | 0.0057, 0.0003, 0.0071 | 0.0058, 0.0085, 0.0080 |

The graded factors cost 0.0005 to 0.0024 in the first case, on an earlier revision of the rule. Muting
more than half would hide more at 40 sites, but version 1 is already up to 0.014 below the plain mean
there, with a goal of 0.015.

### What failed, and wrong guesses

- **"No window averages the slow factors away" was wrong.** A step has power at every frequency, so the
  best reader gains from each time scale that it sees. Bounded weights can only make that growth
  logarithmic: 0.04 after one version, 0.10 after 24 and 0.14 after 64 or 256, at 40 sites.
- **The span reader defeats any reweighting.** After a departure, no weights can move the teacher along
  the departed site's own direction, so that direction stands out once the others are learned. It got
  0.31 at 40 sites from 256 versions, and nothing without factors, which are what it learns from. Only
  keeping the departed upload would hide it, and an upload must count in one round only. Retraining
  changes the span and should slow this reader; that was not measured.
- **Factors keyed by the uploads' digests** would be constant while nothing changes, and so perfect in
  this benchmark. One colluder who changes a bit per round makes them fresh, and averages them away.
  Rejected by that argument.
- **A fixed mask per absent site** would survive any window and repeated misses. All absent sites share
  its variance, so by calculation it beats the time scales only below about nine absentees, departed
  sites included. It does nothing for a join, a new model or the span reader. Not built.
- **Version 2 leaked little at 200 sites** (0.01 to 0.07 in 8 versions). The likely cause is its filter,
  which removed a different part of the honest sites with every sample: an accidental, costly muting.

## Long windows

The goal is an R² of at most 0.1 for any window; 256 versions gave 0.46 at 40 sites. No design that keeps the accuracy reached it.

**Why.** Weights can move the teacher only within the span of the present sites' deviations. If they vary, a reader learns that span from about as many versions as there are sites, and projects it away. The departed site's share outside that span remains. In `cohorts` it is 0.51 at 40 sites, 0.21 at 200 and 0.10 at 600, and the span reader's 0.46 is already near the first. If the weights do not vary, nothing masks the step. The noise does not help: at 40 sites and 1,000,000 images it is about 1/200 of one site's deviation in each direction.

`experiments/departure_masks.py` runs the benchmark's readers on a linear model of the rule: 40 sites, 256 versions on each side, 16 departures, ± 0.03 to 0.07. It reproduces the product's figure, in its first row.

| Weights | Best reader's R² | Why it lost |
|---|---|---|
| **The product's** | 0.50 | |
| Equal | 0.79 | |
| Four values in place of two | 0.54 | The span reader does not need two values |
| Redrawn only when the uploads change | 0.12 | Only while nothing else changes |
| The same, if one site changes a bit per round | 0.70 | The reader can be that site |
| The product's, and each set of sites has 10 *decoys* that never count | 0.02 | Only while no other site is ever absent; it does not notice a new model |
| The same, with one random absence per round | 0.47 | Each absence redraws the decoys, so only the departed site never returns |
| Three quarters of the sites never count | 0.11 | See below |

The last design lowers only the mean; the sites that count leak as much as before. With those sites at the lowest weight, version 1 of 40 sites was 0.089, 0.016, 0.037 and 0.004 AUROC below the plain mean on `skill`, `pretrained`, `backbones` and `digits`. With the product's weights it was 0.014, -0.003, 0.008 and 0.003, and the goal is 0.015. Both runs had a variant of the vote ranges.

Rejected by reasoning alone:

- **Decoys that belong to the absent site** survive other absences. But each departure then costs about four more sites for ever, and colluders can mute honest sites by staying away.
- **An offset that cancels the departure's step** hides it for any window. It keeps the departed site's votes in every later teacher, a poisoner's too.
- **A gate that holds a finding until its consensus has moved by ten sites' worth** batches the events, and is the only design that the argument above does not cover. It [failed when tried](limits-of-the-rule.md#a-gate-for-departures). It also holds a change on few images and an attack's shift, and the fault budget's 6 sites can open it.

A run of the real rule at 100,000 images, with the noise scaled to match, gave the span reader only 0.17 ± 0.06. The deadband's rounding does not scale with the noise, and is the likely cause. The figures for 200 and 600 sites were measured that way, but are not too low: at 1,000,000 images, the linear model gives the filter and span readers at most 0.05 ± 0.03 and 0.03 ± 0.02 over 256 versions. At 200 sites, 1,024 versions give 0.12 ± 0.06.

## A second review

A model that wrote neither the rule nor the first check compared the derivation with the code, step by step. It found no error in a published epsilon.

| Claim | What was checked |
|---|---|
| One vote moves a sum by at most M | Weights are normalized to 32 before the muting. An excluded site acts only through the 1-Lipschitz fold, and whether it applies depends on vote counts. The guard is a median of three values that each move by at most M; if its limits cross, it returns one of them. No 32-bit sum overflows at 10,000 sites |
| The released integer moves by at most s | Rounding two values at most s apart, for an integer s, keeps them at most s apart |
| The noise is a discrete Gaussian | The table is symmetric up to its rounding, and each pass and cell has its own 64 bits. The key covers the votes, the statistics, the parent state and the quorums; the support test's limits follow from those and the settings |
| A first release costs ten passes | Six strides and four refinements, or five strides, four refinements and the test. The update's pass is computed for such a cell, but reaches neither its center nor its tier. A retest replaces the move |
| A cell has at most two | The state is nonzero after the first, and the trusted flag is never cleared. A cell that a retest promotes has only one |
| The ledger adds up | The analysis and the manifest both take the precision from the parent's version plus one, also after a fork. The surcharge is the largest of any version's settings. Version 2's surcharge has another name, so an upgrade pays for both first releases again, and its loss has no discount |
| The deadband, tiers, coverage and patch sizes | They read only released integers and vote counts |
| Statistics, categories and `round.min_uploads` | They read the pool, the reference images, the ranges and the exclusions |
| Exclusions | They read every image without noise, and operators see them directly. This remains the proof's one condition |

It corrected three statements:

- **The table's rounding.** "About 1e-15 per sample" is a total variation distance. The usual conversion multiplies it by the passes and by 1 + e^epsilon, which gives 1e-6 for a year at an epsilon of 11.6: as much as delta, not negligible. The claim holds by another argument. A year's samples all lie within 7 deviations except with a probability of 2.3e-8, and there each integer's probability is exact to 4e-5 or better, and to about 1e-15 for a typical sample.
- **Reference labels.** An image stays unprotected after its label is cleared, since the earlier teachers depend on it.
- **Range images.** The proof needs equal ranges, not an image outside the list, so it covers most of their scores ([vote encoding](vote-encoding.md#a-bound-for-the-range-images)).

One estimate is not a bound: versions that a fork lost and no site reported are charged like the last reported one, which is too little if the lost history lowered the noise after it.
