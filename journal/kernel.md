# The kernel, and what else is in C

A round is 12 billion votes. Each must be encoded at the gateway, and calibrated and trimmed after
the close, while every site waits. On nine nodes with two cores each, one node trims 17 shards of
600 x 20 x 6,553 votes, and close to publish should take under 3 s.

All figures are for one core of a shared AMD EPYC (Zen 5) virtual machine with GCC 12 and NumPy 2.4.
Identical runs differed by up to 60% with the host's load, so each comparison alternates its cases in
one process. The current figures are in `docs/performance.md`.

## What the prototypes showed

These are prototype measurements, without calibration.

- Flower's trimmed mean processed 0.054 G values/s, which is 222 core-seconds a round. It treats NaN
  as a large value, so abstentions bias it.
- NumPy reached 0.88 G values/s by sorting `uint16` blocks that were already transposed, but only
  with AVX-512; without it, 0.024.
- A C bisection over 8-bit votes reached 3.9 to 6.3 G values/s, twice its rate on 16-bit votes.

## Trimmed sum

The first version sorted in NumPy (the `baseline` tag). The C kernel does not sort:

1. It maps 512 images of every eligible site through that site's 256-entry table, into tiles of 64
   images. A tile of 600 sites is 38 KiB, so the passes below read the L1 cache.
2. It bisects for the lowest and the highest kept vote of all 64 images at once. Each step is one
   pass of comparisons. Clipping is monotone, so the search can stay inside the clipping window: 6
   steps instead of 8.
3. It sums all votes clipped to those two values, and subtracts the known contribution of the trimmed
   votes and the abstentions. Ties need no special case.

| `benchmarks/kernel.py`, median of 9 | G values/s | The kernel is faster by |
|---|---|---|
| Kernel, AVX-512 | 4.69 | |
| Kernel, AVX-512, without the window (a first release) | 4.15 | 1.15 |
| Kernel, AVX2 | 2.55 | 1.85 |
| Kernel, portable (SSE2 here) | 1.24 | 3.8 |
| Best NumPy for the same job | 0.29 | 16 |
| Best NumPy, trim only, transposed beforehand | 0.66 | 7.2 (goal: 4) |
| Flower 1.42, trim only | 0.042 | 115 (goal: 60) |

The reduction is written once, as plain loops that the compiler vectorizes for each instruction set;
only the table look-up has intrinsics. The tests compare every variant with a NumPy sort. They also
passed under AddressSanitizer and UBSan. Clang 14 gave identical results, and so did the portable
path compiled for arm64 under QEMU, on one input; its speed on arm64 is not measured.

### Tried

Each row is one change, against the same kernel without it: the median of 25 alternating runs, but for
the last row, which is the best of 15.

| Change | Rate | Decision |
|---|---|---|
| Software prefetch, 8 sites ahead | +32% | kept; 3 and 20 sites ahead were within 5% |
| Batches of 8 tiles instead of 1 | +39% | kept; 4 tiles lost 7%, 16 gained 1% |
| Masked additions in AVX-512 intrinsics, with four accumulators | +10% to +17% | dropped: a second copy of the hot loop for about 20 ms of teacher wait |
| Prefetching the next batch between bisection steps | -14% | dropped |
| `-funroll-loops` | +8%, within the noise | dropped |
| `if (vote < pivot) count++` | a third; AVX2 a hundredth | GCC 12 vectorizes `count += vote < pivot`, but not this |

### Roofline

One core reads memory at 20 to 23 GB/s, but the kernel is bound by instructions: with all votes in the
cache it ran only 25% faster (6.3 against 5.0 G values/s). It spends about 52 vector operations per 64
votes, 36 of them in the bisection. Bit-sliced counting would need about 23 on AVX-512 and gain nothing
on AVX2 (estimates; not built). A node's whole share now costs 0.3 core-seconds, so even a kernel at
memory speed would shorten the wait by only about 0.1 s.

## Noise and smoothing stay in NumPy

They touch each cell once, not each vote. With them a shard takes 22 ms instead of 17 (3.64 G votes/s
in the run above), or 0.37 core-seconds per node and round. With several noise tiers in a shard they
took up to 12 ms, of which 4 ms were page faults on temporary arrays. Moving them to C would save at
most 0.1 s of wait, and would put the privacy-critical arithmetic where it is harder to review.

The prototype built its noise tables with one decimal exponential per entry, which took a second at
start-up. The ratio of consecutive Gaussian weights is geometric, so one exponential and a
fixed-point recurrence suffice; all four tables take about 60 ms, on first use.

## Encoding and decoding

| ns per value, median of 15 | NumPy | C | Core-seconds saved per round |
|---|---|---|---|
| float16 to code, with validation and transposition | 1.39 | 0.41 | 12 |
| Code to float16 | 1.48 (0.94 with `take`) | 0.27 | 15, if 600 plain downloads each decode |
| Transposing an 8-bit upload | 0.41 | 0.35 | dropped |
| Transposing when the SDK builds that upload | 0.44 | 0.36 | dropped |

The C modules are required, with no NumPy fallback: a server that silently ran 16 times slower would be
worse than an installation that fails. They use the stable ABI, so one wheel serves Python 3.11 and
later, and sites without a compiler can be given that wheel.

## Teacher deltas

600 downloads of the delta are the largest part of teacher wait. The measurements use 20 rounds of 600
really trained models that distill after every round, 15% of them broken, with rosters, default noise
and one shard of 6,553 x 20 cells, scaled to 20 million. They give the `tabular` population; `cohorts`
was 1% to 4% smaller.

| Version 20, entropy 2.04 bits per cell | Bits per cell | MB | Compress a shard, ms | Apply 20 M cells, ms |
|---|---|---|---|---|
| Zstandard level 1 (`baseline`) | 2.63 | 6.6 | 1.0 | 57 |
| Level 3 | 2.66 | 6.7 | 1.4 | 54 |
| Level 1, smallest hash table, matches of 7 or more | 2.28 | 5.7 | 0.8 | 43 |
| **The same with the optimal parser** | **2.11** | **5.3** | 8.8 | 39 |
| Level 19 | 2.11 | 5.3 | 108 | 39 |

The first guess, that level 1 would be close to the entropy, was wrong. At 2 bits per cell short runs
repeat by chance, and a greedy parser pays more for each match than for its literals. The optimal
parser costs a node 0.14 core-seconds more than the row above it and saves it 28 MB of downloads, which
is about even on the reference cluster and saves a site at 4 Mbit/s 0.8 s. The format is unchanged.

Early versions are larger, because the bias-corrected average moves more: 4.5 bits per cell for
version 2, 2.8 for version 7, and 2.1 to 2.2 from version 8 on.

Not adopted, because each changes a format:

- One block per finding: no gain over the image-major layout with the greedy parser (2.29 bits).
- Two cells per byte, in a low and a high plane: 2.11 bits at the greedy parser's speed, but more passes
  for every client.
- Publishing only even codes: 1.83 bits with the greedy parser, 20% less. It doubles the rounding error
  of every label. It is the next step if downloads dominate.
