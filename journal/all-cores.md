# Using more than one core for uploads

## The problem

On 039d992, five 8-core nodes took 88 to 104 s for 600 float16 bodies of 40 MB, longer than nine
2-core nodes. The goal is 32 s, or 150 MB/s per node. One event loop does public TLS, peer TLS and
SHA-256; with more than two cores, threads did the encoding, encryption and parity.

All figures below are from loopback on an otherwise idle 32-core machine with SHA instructions.

## Where the loop's time went

With threads, the loop's thread used only 57% of a core during a burst. Of its samples, 51% were in
TLS reads, 15% in uvloop, 8% in TLS writes and 6% in SHA-256. Python's `ssl` releases the GIL twice
for each 16 KiB record, and encoding is dozens of short NumPy calls per block. So the loop mostly
waited to get the GIL back from the threads that were meant to relieve it.

## Variants of the real node

Five nodes, each with the budgets of seven cores, received 80 float16 bodies of 40 MB at once. Data
was on tmpfs. The variants were switched within one running cluster, in two series of runs.

| Variant | Burst, s | MB/s per node | The loop's share of a core |
|---|---|---|---|
| Encode in five threads, as before | 7.8, 8.1, 8.3, 8.5 | 75 to 83 | 0.47 to 0.50 |
| In two threads; in one | 7.9; 7.4 | 81; 86 | 0.49; 0.51 |
| SHA-256 in those threads too | 8.1 | 79 | 0.42 |
| One GIL release per TLS record instead of two | 8.1 | 79 | 0.48 |
| The threads pass each block to a worker process | 7.3 | 88 | 0.52 |
| The last three together | 7.3 | 88 | 0.44 |
| **Everything on the loop** | **5.3, 5.7, 5.8** | **110 to 120** | 0.81 to 0.85 |
| On the loop, but SHA-256 in a thread | 6.8 | 95 | 0.73 |

The SDK's 4-bit bodies agree: 5.4 s with threads and 3.6 s on the loop, in one run each.

## Prototypes of a gateway

`experiments/gateway_designs.py` does only TLS and SHA-256, and holds the GIL for 1.5 ns per byte in
place of the rest. One run each.

| Design | 8 cores, MB/s | 2 cores, MB/s |
|---|---|---|
| One loop | 230 | 232 |
| SHA-256 in threads | 245 | 264 |
| TLS and SHA-256 in threads, 512 KiB at a time | 221 | 238 |
| Processes behind `SO_REUSEPORT`, four and two | 909 | 445 |

Kernel TLS was not measured: the test kernel lacks it, and so does Python 3.11's `ssl`.

## Decision

Uploads are encoded on the loop, whatever the number of cores. That is 1.45 times as fast on large
nodes, removes a mode, and leaves two-core nodes as they were.

The wrong guess was that work which releases the GIL is free to move to a thread. Even one large
SHA-256 call per chunk gained 7% in the prototype and lost 15% in the node.

## What remains

The goal is missed. At 110 to 120 MB/s the full burst would take 40 to 44 s; it was not run on five
8-core machines. A node still uses only 1.5 cores for uploads.

Only gateway processes scale, and they were not built. Each needs its own metadata mirror and peer
connections. An attempt must name its process so that it keeps one writer, resumed uploads must be
routed there, and the accounts, pools and attempt budget of the public port must be shared. Holders'
writes would still pass through one process, which bounds the gain below the prototype's.
