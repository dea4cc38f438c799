# Redundancy

## Problem

A saved upload must survive the loss of any minority of nodes. The usual groups of three cannot
give that on nine nodes, because four lost nodes can contain a whole group. So every byte has to be
recoverable from the holders that remain after any f = (N - 1) // 2 losses.

## Options

One mechanism gives both designs. A stripe of k slices is written to k + f + 1 nodes and is durable
on any k + f; the spare fragment keeps one slow node from delaying receipts.

| Option | Stored bytes per byte, N = 3 / 5 / 9 / 27 | Taking over a shard |
|---|---|---|
| Groups of three | 3 | Rejected: it breaks the promise from N = 7 |
| `replicated`, k = 1 | 3 / 4 / 6 / 15 | The data is on f + 1 other nodes |
| `coded`, k = holders - f - 1 | 3 / 2.5 / 2.25 / 2.1 | Decode from k nodes |
| Coded without a spare | 1.5 / 1.67 / 1.8 / 1.9 | Not built: every receipt would wait for the slowest node, and a death would fail every open upload |

The code is ISA-L's Cauchy matrix, through pyeclib. In *prototype* measurements it encoded about
7 GB/s at 5 + 4, against 0.5 for zfec. ISA-L's Vandermonde matrix passed at that width, but failed
to decode 36 of the 6,435 subsets at 8 + 7, so small tests would have missed it. pyeclib decodes
corrupt input without an error, so each fragment has its own checksum.

## Measurements

Commit 622d438, on the machines of [the performance page](../docs/performance.md), with 150 sites
x 1,000,000 images x 20 findings as 40 MB bodies. A dead node was stopped with SIGSTOP, so it
answered nothing and reset no connection. Each cell is one round, except the healthy bursts, which
are three. Every teacher was checked, and every site got its receipt. On three nodes the two
settings give the same layout.

| Seconds | 3 nodes | 5, coded | 5, replicated | 9, coded | 9, replicated |
|---|---|---|---|---|---|
| Burst, healthy | 45.8, 48.3 (two) | 22.7 to 23.9 | 34.9 to 36.3 | 14.6 to 17.7 | 29.7 to 35.3 |
| Burst, one node dies at its start | 56.6 | 32.0 | 42.5 | 21.2 | 34.2 |
| Burst, f nodes die at its start | as above | 47.8 | 49.6 | 72.5 | 72.8 |
| Close to publish, healthy | 3.4 | 2.5 | 2.5 | 1.9 | 2.3 |
| The same, one node dead since the burst | 4.1 | 4.2 | 4.3 | 3.3 | 3.0 |
| The same, one node dies at the close | 6.5 | 5.3 | 4.1 | 4.1 | 3.3 |
| The same, f nodes die at the close | as above | 8.1 | 6.6 | 11.7 | 6.0 |
| Teacher wait p99, one node dies at the close | 9.2 | 7.0 | 5.8 | 5.2 | 4.6 |
| Teacher wait p99, f nodes die at the close | as above | 19.1 | 17.7 | 22.9 | 17.2 |

- With f nodes dead, only f + 1 holders remain, so coded groups fall back to k = 1 and the two
  designs are equal. Most of that burst is sites timing out on one dead node after another.
- With f nodes dying at the close, the median site waited about 1 s after publication. The slowest
  1% waited 10 s longer, probably because both nodes that they polled were dead.

## Choice

`coded` is the default. On nine nodes it halves the burst and stores 2.25 bytes instead of 6, and a
healthy close costs the same. Its cost is the decoding after a death at the close, which grows with
the round: at 600 sites, publication took 13 to 15 s on that commit. `replicated` remains for an operator who
prefers a fast takeover to a fast burst. A death before the close is mostly hidden by the
[early rebuild](early-rebuild.md).

The default was first changed on the calculated bytes alone; these runs came later and confirmed it.
