# 600 sites: 5471d7c against bc4ba299

`docs/performance.md` has the command. One quiet 32-core machine ran the commits alternately, with the newer
load generator. Every teacher was checked, and no receipt was missing. Each cell lists rounds 1, 2 and 3.

| Run | Teacher wait p99, s | Close to publish, s | Burst, s | Server CPU, core-s | CPU per upload, ms | Peak memory, MiB |
|---|---|---|---|---|---|---|
| Old 1 | 16.83, 2.41, 2.52 | 14.39, 2.08, 2.24 | 28.7, 25.3, 13.9 | 620, 361, 296 | 591, 392, 274 | 682, 613, 912 |
| New 1 | 11.43, 1.81, 1.94 | 9.61, 1.56, 1.66 | 15.2, 10.7, 9.4 | 296, 201, 201 | 214, 208, 202 | 735, 771, 783 |
| Old 2 | 14.52, 2.17, 2.16 | 12.77, 1.89, 1.90 | 11.9, 19.4, 21.4 | 372, 345, 412 | 248, 322, 461 | 674, 649, 793 |
| New 2 | 10.15, 2.13, 2.02 | 8.60, 1.87, 1.72 | 13.0, 10.2, 10.8 | 265, 198, 199 | 192, 196, 203 | 739, 824, 773 |
| Old 3 | 15.48, 2.15, 2.27 | 13.50, 1.85, 1.91 | 16.5, 23.8, 15.7 | 436, 342, 325 | 309, 356, 320 | 681, 625, 663 |
| New 3 | 10.60, 2.06, 2.08 | 8.86, 1.78, 1.78 | 22.7, 19.6, 10.3 | 302, 219, 209 | 233, 226, 209 | 757, 979, 838 |

Every goal is missed. The bursts' ranges overlap, so their gain is not established. Memory has grown by about
100 MiB. The benchmark does not separate the vote cache, so the limit of 768 MiB beside it is unchecked.

## Repeated on 9d68b7b6

The same command ran after partial rounds, label types and the changes for the third national run.

| Run | Teacher wait p99, s | Close to publish, s | Burst, s | Server CPU, core-s | CPU per upload, ms | Peak memory, MiB |
|---|---|---|---|---|---|---|
| Old 1 | 16.96, 2.17, 2.40 | 14.59, 1.85, 2.10 | 24.7, 13.6, 22.6 | 595, 299, 342 | 545, 298, 365 | 684, 646, 653 |
| New 1 | 10.20, 2.28, 2.18 | 8.61, 2.05, 1.86 | 18.9, 19.3, 17.1 | 288, 219, 214 | 226, 225, 213 | 783, 811, 828 |
| Old 2 | 13.87, 1.94, 2.08 | 12.11, 1.66, 1.80 | 19.8, 19.7, 13.4 | 393, 302, 285 | 308, 322, 276 | 682, 614, 649 |
| New 2 | 12.06, 2.37, 2.76 | 10.22, 2.09, 2.44 | 15.1, 22.2, 18.1 | 337, 283, 270 | 260, 316, 277 | 884, 760, 938 |
| Old 3 | 17.32, 2.47, 2.75 | 15.18, 2.06, 2.45 | 22.6, 19.8, 15.2 | 491, 404, 395 | 384, 412, 402 | 684, 657, 746 |
| New 3 | 10.63, 1.89, 1.91 | 8.85, 1.66, 1.61 | 15.1, 19.4, 16.0 | 281, 230, 207 | 215, 256, 216 | 757, 782, 822 |

The gains in CPU and for version 1 held. Those of the burst and of later versions did not. Three further runs of the
same server code on another machine had bursts of 8 to 20 s, so the machine, probably its one disk, sets them.

## Earlier: the cost of the fixes in 0.4.0

These compare 0.4.0 with 0.3.0 on three nodes on loopback,
on one 32-core AMD EPYC machine. Each commit ran
`benchmarks/round.py local --sites 200 --images 200000 --sdk --rounds 3 --processes 8` three times, in
alternation. Each cell has the median and the range.

| Figure | 0.3.0, at 900b096 | 0.4.0, at 2e166e0 |
|---|---|---|
| The whole run | 51.2 s (49.2 to 52.0) | 53.4 s (53.2 to 54.9) |
| Burst of round 2 | 4.3 s (4.1 to 4.4) | 4.4 s (4.2 to 4.5) |
| Burst of round 3 | 4.3 s (4.2 to 4.3) | 4.2 s (4.1 to 4.3) |
| Teacher wait of round 2, 99th percentile | 0.57 s (0.53 to 0.59) | 0.72 s (0.69 to 0.72) |
| Server CPU of round 1 | 54.4 core-s (54.1 to 56.5) | 65.1 core-s (64.8 to 69.4) |
| Server CPU of round 2 | 26.7 core-s (25.9 to 27.6) | 30.7 core-s (30.3 to 31.1) |
| Server CPU of round 3 | 37.2 core-s (36.9 to 37.6) | 37.8 core-s (37.1 to 38.4) |
| Peak memory of a node in round 1 | 1,121 MiB (1,092 to 1,176) | 1,305 MiB (1,301 to 1,317) |

## Against release 0.4.0

These compare 0.4.0 with 0.5.0 on one 32-core AMD EPYC
machine. Each ran `benchmarks/round.py local --nodes 9 --sites 600 --sdk --distilling --rounds 3 --processes 14
--node-cores 0-17 --load-cores 18-31` three times, in alternation. Each cell has the range.

| Figure | 0.4.0 | 0.5.0 | Gain of the medians | Goal |
|---|---|---|---|---|
| Teacher wait of version 1 | 13.9 to 17.3 s | 10.2 to 12.1 s | **1.6 x** | 2 x |
| Teacher wait of versions 2 and 3 | 1.9 to 2.8 s | 1.9 to 2.8 s | **None** | 2 x |
| Burst | 13 to 25 s | 15 to 22 s | **None beyond the ranges** | 2 x |
| Server CPU of round 3 | 285 to 395 core-s | 207 to 270 core-s | **1.6 x** | 2.5 x |
| Peak memory of a node, with its vote cache | 614 to 746 MiB | 757 to 938 MiB | | |
