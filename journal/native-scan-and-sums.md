# The scan's scores and the clipped sums at 6,000 sites

This supersedes the kernel's loops in [the kernel](kernel.md), and the costs in [the collusion scan](collusion-scan.md).

## Problem and method

At 600 sites, the scan's selection cost eight times a steady release. At 6,000 sites, a first release spent 90% of its time in 33 passes of the C kernel, and the scan selected a third as many images.

The figures are core-seconds per round of 1,000,000 images, extrapolated from one synthetic shard in memory, without the tile's assembly. The search is that of one finding that every site scores. The machine was a shared AMD EPYC (Zen 4) whose speed varied twofold with the load of others, so each cell lists alternating runs. "Before" is 985b2635. Both versions gave the same digest of the first and the second state at both sizes.

| Sites x findings | Step | Before | After |
|---|---|---|---|
| 600 x 20 | First release | 43.1, 50.6, 47.1 | 48.3, 28.6, 48.6 |
| 600 x 20 | Steady release | 5.1, 8.5, 5.3 | 6.6, 3.3, 5.9 |
| 600 x 20 | Selection | 41.4, 41.7, 45.7 | 27.3, 15.5, 24.8 |
| 6,000 x 45, with rosters | First release | 908.4, 618.1, 1022.9 | 308.4, 321.3, 362.5 |
| 6,000 x 45, with rosters | Steady release | 148.8, 147.7, 109.7 | 42.7, 58.1, 43.5 |
| 6,000 x 45, with rosters | Selection | 268.5, 225.0, 257.8 | 79.8, 95.2, 62.9 |
| 600 x 1 | Search | 0.36, 0.33, 0.35 | 0.34, 0.22, 0.41 |
| 6,000 x 1 | Search | 2.01, 1.55, 2.07 | 1.35, 1.43, 1.77 |

**No gain is established for the releases or the search at 600 sites:** two of three pairs show none. The load may have differed, because a pass that counts the votes also took twice as long in those two runs; but that pass uses the new kernel too. Earlier single runs gave 77 against 34 for a first release, and 9.9 against 4.0 for a steady one. It needs a quiet machine. "After" includes the native site tables, a separate change that removed about 40 of the steady core-seconds at 6,000 sites. No cluster was timed.

## The clipped sums

| Change | By itself, one run each |
|---|---|
| Up to 16 rows are summed in byte lanes, 64 at a time; the two nibbles of a byte stay in separate vectors; weights are applied by summation by parts | 6.3 to 9.4 G votes/s at 600 sites, and 9.6 to 15.7 at 6,000 |
| Blocks of 4,096 images, not 2,048 | 9.4 to 16.3 at 600 sites, but 15.7 to 13.2 at 6,000. Both may be the machine's noise |
| The same loop for the 256-entry tables of the statistics | 3.0 to between 6.2 and 9.7 |
| Both raw guards in one pass | A pass with two windows costs about as much as one with one, so two passes replace three |

We had expected a factor of five from the count of vector operations, and got about two. A pass reads 7 to 10 GB/s, where one core reads 19 to 26 GB/s sequentially. The loops are now written once, with vector extensions, and compiled per instruction set. The portable variant stays at 0.5 G votes/s on SSE2. Neither Clang nor arm64 has compiled them yet. The kernels' tests pass under AddressSanitizer and UBSan.

A histogram per cell would let a first release read its votes once. We estimated 2.5 to 3 cycles per vote for its scalar increments, against a hoped-for 1.5 for all vector passes, and did not build it. The passes in fact take about 1.6 ns per vote, so it deserves a trial.

## The scores

NumPy took 3.9 µs per image, of which the 41,000 multiplications need 1.0 at the measured 80 GFLOPS. One native pass now takes 16 images through all steps within the L1 cache, in 0.7 µs per image. Its three matrix products have int16 terms on x86. Both vectors of a dot product are scaled to a norm of 32,000, so no sum can overflow.

The selected images' votes were gathered by NumPy from a copy of the shard, in about 600 ms per shard at 6,000 sites. A native gather takes 57 ms.

Not tried: int8 terms, whose rounding error along a strong factor would approach the residual's size; and dropping the factors near the noise floor, which changes the scores and gains only on some populations.

## Detection at 6,000 sites

`benchmarks/collusion_scan.py detection` ran with seeds 1 to 6, and shifts of 1.8, 2, 2.1, 2.2, 2.3 and 2.5 logits by 15% of the sites on 60 of 1,000,000 images. Seeds 0 and 1 had located that marginal range.

| Sites | Selected images | Attacks found, of 36 | Honest sites limited, in all |
|---|---|---|---|
| 600 | 4,000 | 11 | 0 |
| 6,000 | 1,333, as before | 4 | 2 |
| 6,000 | 4,000, of which the model of all sites keeps 1,333 | 12 | 1 |

Searching all 4,000 would take about three times the memory. Scoring them again with all sites costs under 0.1 s, and the peak stays at 238 MB. Above 6,000 sites the selection still shrinks.

Each owner used to send its whole selection to the searching node, one owner after another. They now send their scores, all at once, and then only the votes of the kept images. By calculation, that is 24 MB per finding on 27 nodes, not about 216 MB.

**The panel is the limit, not the search.** An attack was found about when 20 of its images were selected. On this population, whose errors are mostly independent, that takes a shift of about two standard deviations, far more than on the populations of the earlier entry. With 5% colluders, one of four runs found a shift of 3 logits. A larger panel would use the national network's extra evidence, at a proportional cost.

## The search

Its loadings now sum only the evidence images, one sort replaces three, and both tests share the seeds' projections. These were measured only together, and the gain is near the machine's noise. What remains is dense products and the model's fit, all linear in the sites.

## What remains

- NumPy's steps per cell are 40% of a first release at 600 sites. They stay in NumPy, where the privacy audits replace single steps with defective ones.
- The levels of a tile take 27 ms per shard at 6,000 sites.
