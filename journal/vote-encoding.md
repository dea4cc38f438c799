# 4-bit votes

## Problem

A burst is limited by the bytes that nodes exchange and store, and the close by the bytes that it reads. With 8-bit logit codes both were twice what accuracy needs: in a prototype with version 2 of the rule and no attack, 15 levels over each site's own range cost at most 0.0002 AUROC on four populations, and 7 levels were no worse. The codes were also too coarse for some real models: scores between 0.500 and 0.504 kept two codes, and their AUROC fell from 0.884 to 0.592.

Four constraints decided the design:

- A gateway sees a `.npy` body as a stream, and must produce the same votes as the SDK.
- The SDK recognizes a retry by its bytes, so they cannot depend on the round, its settings or a random draw.
- The privacy bound is for one score. If a score can move a range, it moves thousands of other votes.
- A site chooses its own ranges, and must gain nothing by that.

## Options

Spearman correlation between 32,768 synthetic scores and their votes:

| Levels | Deviation 1.5 logits | Deviation 0.2 | 0.500 to 0.504 | The same, 0.05% zeros | Why it lost |
|---|---|---|---|---|---|
| Fixed, logits -10 to 4 | 0.980 | 0.194 | constant | 0.039 | Narrow sites vanish |
| Fixed, with unbiased dither | 0.962 | 0.490 | 0.050 | 0.052 | The same |
| A block's minimum to its maximum | 0.984 | 0.980 | 0.995 | -0.006 | One outlier erases a block, and any score can move the range |
| Minimum to maximum of 128 fixed images | 0.991 | 0.993 | 0.997 | 0.997 | Clips what those images lack: Pearson correlation 0.895 for a site with 0.3% positives, against 0.980 |
| **Order statistics of 128 fixed images, and five tail levels** | 0.987 | 0.986 | 0.990 | 0.990 | |

Rejected without a measurement:

- **One range per column.** The gateway would have to spool each 40 MB body before it could store anything.
- **A range from the first images.** Proxy sets are often sorted by source or label.
- **A range from the secret pool.** The SDK cannot know the pool.
- **Quantiles of the whole block, on a coarse family of scales.** A change of range becomes rare, but the bound of every score becomes conditional. With fixed range images, the bound is unchanged for 98.4% of 1,000,000 images and absent for a list that anyone can compute. That list is the price of this design; `docs/privacy.md` states it.

## Details that mattered

- **Wide ranges are rounded to 8-bit codes,** and so are their thresholds. A body of 8-bit codes then gives the same votes as the floats behind it. In a block whose range is under 9 codes it cannot, and `Aggregator` needs the codes too.
- **Blocks are powers of two that depend only on the proxy set's shape,** and shards are powers of two within them. The body is then independent of `shard_cell_count`, and a slice has one range per finding.
- **The sample spans every block,** so it has no 16-entry table. The gateway maps it to 255 even levels between the site's lowest and highest vote, and the analysis is unchanged.
- **An unresolved upload of the 8-bit SDK** is recorded under the digest of its body. The new SDK would have taken a new idempotency key for the same predictions, so it sends the 8-bit body while such a record matches.
- **A wrong guess: scanning calibrated codes.** A colluder could hide from the collusion scan in a range narrower than one code, which calibration then magnifies. Giving the scan every site's calibrated codes closed that, but excluded 17 honest sites of `skill` and 13 of `digits` with no attack; on `digits` it did so with 8-bit votes too. Saturation is the likely cause. Now only sites with a gain above 3 are rescaled, to half of their calibrated scale, and those populations lose no site. `lesions` loses 23, and 24 with 8-bit votes.

## A bound for the range images

The range images had no privacy bound, and the 8-bit votes had no such list. The attempt to remove it failed.

**No encoder without a secret can.** Any two uploads are joined by a path that changes one score at a time. If no step changes another image's decoded vote, each vote depends on its own score alone. That is a fixed grid of 15 levels, which lost above. A differentially private quantile needs random bits that the reader lacks, and a hash of the scores has none for a reader who knows all but one. The bits could come from a key of the site. Bodies would then depend on that key, `Aggregator` would need it, and every new model would spend more epsilon; this was not built.

**A coarser range makes such steps rarer.** `experiments/stable_ranges.py` rounds the distance between the outer octiles to two bits, and their midpoint to that unit. Seed 0 of `skill`, `pretrained`, `backbones` and `digits`:

| | Order statistics | Coarse range |
|---|---|---|
| Range images' scores for which some other value moves the range | 62% to 86% | 6% to 10% |
| The same, for another score of the same site | 4% to 7% | 2% to 3% |
| Rounding error of normal scores, in deviations: median, 99th percentile | 0.14, 0.20 | 0.16, 0.24 |
| No attack: AUROC below the better baseline, in thousandths | 1.5, 5.9, 4.2, 2.4 | 0.6, 4.8, 4.3, 5.4 |
| `quiet/half-push`: average precision below the oracle, in thousandths | 56, 60, 18, 18 | 62, 58, 18, 18 |
| The scan misses colluders whose deviations share their size; its later revision excludes honest readers who answer yes or no | Neither | **Both** |

It lost on the last row, and still gave no bound. The likely cause of the exclusions is that stable quantiles are central ones, so a confident site with under an eighth of positives gets the range of its negatives, and its "yes" is decoded as -3 logits in some blocks and 6 in others. A higher quantile gives back the gain: with the top 1/32, 8% to 15% of the scores could move the range, against 4% to 5% for the same rounding of octiles on a coarser grid. Two more variants failed before this one:

- **One grid for all sites.** Sites with equal levels have correlated rounding errors. The scan then missed an attack on 8 images with up to 10 of 10 secrets, against none. A finer unit and an offset from the block's first score mended that, and leaves that score unprotected.
- **A fixed grid for all but narrow sites,** rejected without a run. The median site deviates by 1 to 2.6 logits, and a quarter of them by under 0.6 to 1.2, so many would be near the switch.

**What the order statistics do bound.** A score from the fourth-lowest to the second-highest of the other 127 leaves the range as it is, so the proof covers it. A random score of the site is outside with a probability of 6/128, and one of two with at most 12/128. That adds at most half as much, 4.7 points, to a reader's accuracy; the measured 4% to 7% add 2 to 3.4.

## Accuracy

`python benchmarks/accuracy.py goals --quick`, seed 0; 8-bit votes, then 4-bit votes. Lower is better.

| Gap | `skill` | `pretrained` | `backbones` | `digits` |
|---|---|---|---|---|
| No attack: AUROC to the better baseline | 0.0010, 0.0008 | 0.0058, 0.0053 | 0.0041, 0.0041 | 0.0021, 0.0014 |
| The same, average precision | 0.0250, 0.0228 | 0.0316, 0.0321 | 0.0089, 0.0101 | 0.0051, 0.0017 |
| Worst of 7 attacks: AUROC to the oracle | 0.0044, 0.0039 | 0.0181, 0.0173 | 0.0077, 0.0082 | -0.0006, -0.0036 |
| The same, average precision | 0.0885, 0.0892 | 0.0591, 0.0555 | 0.0170, 0.0182 | 0.0186, 0.0182 |
| No attack: calibration error | 0.34, 0.36 | 0.74, 0.76 | 0.42, 0.48 | 0.81, 0.79 |

Ranking moves in both directions. On `backbones`, two figures that just met their goals (0.01 and 0.008) now just miss them, and the calibration error is higher.

## Speed

CPU time on a shared, loaded machine, the best of several runs.

| Step | 8-bit | 4-bit |
|---|---|---|
| SDK: encode 1,000,000 x 20 scores | 78 ms, with C | 132 ms, NumPy alone |
| Gateway: the SDK's body to slices | 15 ms | 11 ms |
| Gateway: a float16 body to slices | 24 ms | 38 ms |

The gateway's encoder in C takes 191 ms for 98 million scores, and in NumPy 504 ms.

The sums of one shard, 600 x 20 x 8,192 votes, took 15.5 ms on AVX2 when each row was unpacked into a buffer and then added. Longer blocks and earlier prefetches changed nothing, so memory was not the limit. Keeping the totals of eight rows in registers takes 10.6 ms, or 1.3 core-seconds for a round; only reading the bytes takes 3.5 to 5 ms. Sixteen rows took 22 ms. An AVX-512 version of the buffered loop took 10.8 ms, so both instruction sets now share the AVX2 loop. Other CPUs use scalar look-ups, at 160 ms.

The change alone, alternating the commits before and after it: `benchmarks/round.py local --nodes 3 --sites 50 --rounds 2 --download delta`, second round, at a load average above 100. The third 8-bit run exceeded its 70 s timeout. The times are noisy, and 50 sites are too few to show a gain at the close.

| | `--body codes`, before | `--body votes`, after |
|---|---|---|
| Burst, s | 14.4, 12.7 | 8.7, 7.5, 8.1 |
| Close to publish, s | 1.9, 2.2 | 2.2, 2.8, 2.0 |
| Server CPU, core-s | 50, 48 | 37, 41, 36 |
| Written to disk, GB | 3.16 | 1.67 |

Of the file types, `petrel upload` of a full-size `.csv.gz` was the slowest: 4.7 s, against 1.6 s for `.npy`, 2.7 s for Parquet, 3.4 s for CSV and 3.9 s for a compressed `.npz` with IDs. Decompression took 1.73 s with zlib, 1.08 s with zlib-ng and 0.94 s with ISA-L, which the SDK now uses.
