# Coding patches by finding

## Problem

At 6,000 sites and 45,000,000 cells, a patch of 1.52 bits per cell is 51 GB in all, or 9.5 s on 27 links of 200 MB/s (calculated). A first download was uncompressed, at 8 bits per cell.

**The first guess was that nothing was left to gain,** because steady patches were within 4% of the entropy of their differences. That is the wrong entropy once findings have rosters. The published codes of a large roster move in strides of 1, and those of a small one in strides of 2 or 3, so one Huffman table pays for the stride in every changed cell.

## Options

Bits per cell, from the rule's own versions. *Rosters* is version 9 of the load generator's 3,000 sites on 4,096 x 45 cells, and *equal* is version 14 of 600 sites on 4,096 x 20. *Closed loop* joins version 30 of four one-finding scenarios with 600 training sites. Each is one seed.

| | Rosters | Equal | Closed loop |
|---|---|---|---|
| Entropy of all differences | 1.502 | 1.079 | 1.237 |
| Entropy given the finding | 1.279 | 1.076 | 1.079 |
| One section, as before | 1.523 | 1.115 | 1.257 |
| One transposed section | 1.478 | 1.114 | 1.263 |
| A section per finding | 1.558 | 1.404 | 1.246 |
| **A section per rounded mean step** | **1.332** | **1.116** | **1.186** |
| ... per half step | 1.338 | 1.116 | 1.186 |
| ... and per octave of the changed share | 1.337 | 1.132 | 1.203 |
| ANS with a table per finding (`constriction`) | 1.331 | 1.128 | 1.100 |

A finding's part of a shard is about 650 bytes, so its own frames and tables cost more than they save. ANS is no smaller on the target's workload, and decoded at 24 ns per cell, which is 1.1 s per teacher at every node and site. The parent's code as a context lowers the steady entropy by at most 4%, and the previous difference's sign by at most 7%; the latter also needs two cached versions. Neither was built.

A *transposed block* is an addition to the format, so stored patches need no second decoder. The encoder keeps the shorter of both forms, because groups made some early closed-loop patches 8% longer. `provisional` is never transposed: the 0.4.0 SDK replaces an unreadable patch with `codes`, but has no substitute for that file.

## The first download

It is the patch from version 0, in which every label is withheld. The bitmap and the nibbles are then constant, and the Huffman-coded bytes remain, so it needs no new format. Findings with large differences are grouped by level.

| Bits per cell | Entropy given the finding | One section | Grouped |
|---|---|---|---|
| Rosters, version 12 | 6.38 | 6.58 | 6.57 |
| Closed loop | 5.95 | 6.34 | 6.34 |
| Rosters, with halved spreads and levels up to 90 codes apart | 5.43 | 6.89 | 5.71 |

**A false result:** the last row first measured 4.53, below its entropy. The generator's true logits repeat every 256 images, and Zstandard found matches. These figures are from shuffled images.

A node derives that patch in parts, and remembers their offsets. A part that has left the cache is encoded again by itself, which removed the limit of 32 MiB on derived patches.

## Costs and misses

On a shared machine, the best of 30 repetitions with rosters rose from 1.4 to 5.2 ns per cell for encoding, which the shard owners divide, and from 1.7 to 3.0 ns for decoding. Decoding was three times as slow as before until the rows were padded, since a stride of 4,096 bytes maps them to one cache set. A first download takes 9 to 12 ns per cell to encode, once per node, and 3 to 7 ns to decode. On a fast link, one site alone therefore waits longer than for `codes`. The effect on a cluster's teacher wait is not measured.

Sparse patches still miss the entropy: 0.19 bits against 0.11 when 1.4% of the cells change, because Huffman codes spend a bit on each byte of the bitmap. They are a sixth of a steady patch, and do not set the wait.
