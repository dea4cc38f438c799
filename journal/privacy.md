# Noise, and what it can promise

A trimmed mean hides little. Readers see every version, up to 90 sites collude, and the smoothing can be
undone. The question was which noise to add, where, and what can honestly be claimed for it.
`docs/privacy.md` has the current guarantee and figures.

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
