# What the first fixes of 0.6.0 cost a round

Version 7 of the rule, the checksum of spill files, the scan's handover and the close's forecast all lie on a round's path. The question was whether together they slow it.

9c76ab69 and 693e66e4 each ran `benchmarks/round.py local --nodes 9 --sites 600 --sdk --distilling --rounds 2 --processes 14 --node-cores 0-17 --load-cores 18-31` three times, in alternation, on an otherwise idle machine with 32 AMD EPYC cores. Every teacher was checked. Each cell has the three runs in order.

| Figure | 9c76ab69 | 693e66e4 |
|---|---|---|
| Teacher wait of version 1, s | 11.2, 11.6, 9.1 | 14.7, 10.6, 12.8 |
| Teacher wait of version 2, s | 2.0, 2.1, 2.5 | 2.4, 2.0, 1.9 |
| Burst of round 2, s | 6.8, 6.7, 11.0 | 8.8, 8.6, 7.9 |
| Server CPU of round 2, core-s | 187, 206, 265 | 236, 220, 203 |
| Time in which the machine's cores waited for their host, s | 6, 11, 55 | 155, 5, 38 |

The ranges overlap in every row. The median wait for version 1 is 14% longer, and its worst run had by far the most stolen time, so these runs neither show nor exclude a cost of that size. The changes were not timed separately, and neither were a close at the deadline or 6,000 sites.
