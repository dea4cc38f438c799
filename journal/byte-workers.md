# Worker processes for a node's bytes

## The problem

On 2249c7a one event loop ran public TLS, hashing, encryption, parity and the holders' writes. Three
nodes took as long for a burst on 24 cores as on 6, and a node used about 1.5 cores whatever it had.
Threads had made it worse (`all-cores.md`).

## Prototype measurements

A prototype without HTTP or etcd ran TLS, SHA-256, AES-GCM, parity, checksums, writes and syncs on four
cores. Uploads per second, one run each:

| Design | 1 worker | 2 | 4 |
|---|---|---|---|
| Processes that are each gateway and holder | 18 | 34 | 60 |
| The same, with TLS between peers instead of whole frames | 13 | 25 | 49 |
| Gateway processes, and one more that stores | 29 | 49 | 43 |
| Threads, CPython 3.11 | 18 | | 16 |
| Threads, free-threaded CPython 3.14 | 18 | | 57 |

Patches to the real node, each measured alone, saved 6 ms per upload without the wire format's
transposition, 6 ms with parity in place, and 2 ms without the read-back before a sync.

## Decision

Each core has one symmetric worker. The node keeps every handler and every decision.

| Question | Chosen | Not built, and why |
|---|---|---|
| Where do handlers run? | In the node. A worker forwards a request's head, and the handler calls back to read, store or send a body | In the workers: each would need a mirror, and would multiply the linearizable reads and every limit. Behind a second HTTP server on a Unix socket: three parsings per request, and two more descriptors for each long poll |
| Who accepts? | The node, which passes descriptors to the worker with the fewest unanswered ones | `SO_REUSEPORT`: a hash gives one of 24 workers about 1.4 times the mean of 600 uploads, and keeps sending to a worker that hangs |
| How do fragments reach a holder's worker? | The node completes the peer handshake, and passes the socket with its two frame keys. A TLS session could not move | A port for each worker, which firewalls would have to allow |
| Who asks for syncs? | The gateway's node. The holder's node reads its epoch, and has any worker verify and sync the file | The writer itself: the epoch and the set of complete files would live in several processes |
| Who knows a token? | The node, which names a connection's client once. Requests are paced there, and reads and writes in the worker | A copy of the tokens in each worker |
| What is an attempt's owner in etcd? | Still the node, which maps attempts to workers in memory | A worker's ID in the record, which would change a stored format |

A worker that loses its node closes the connection instead of answering 503, because that status would
claim that nothing was saved.

## What each step gained

`benchmarks/burst.py --directory /dev/shm` on an otherwise idle 32-core machine, alternately, three
runs each. Each node has its own cores. The bursts are the first after a start.

| Nodes x cores, uploads | 2249c7a, s | Workers (40b863c), s | CPU per upload, ms: before | After |
|---|---|---|---|---|
| 3 x 2, 240 | 15.1, 9.5, 10.3 | 5.9, 6.0, 7.3 | 294, 150, 158 | 136, 138, 161 |
| 3 x 8, 240 | 10.2, 10.2, 11.5 | 2.4, 2.9, 2.4 | 171, 168, 187 | 207, 229, 208 |
| 9 x 2, 360 | 7.5, 7.5, 7.8 | 5.3, 4.6, 4.7 | 252, 221, 237 | 221, 209, 212 |

The node's own process uses 12 to 18 ms of those on three nodes, so it would limit a node at about 16
workers. An upload costs half as much again on 24 busy cores as on 6; the cause was not isolated.

On dee4514, in three more runs on that machine:

| Burst | 2249c7a, s | dee4514, s | Median receipt as a fraction of it: before | After |
|---|---|---|---|---|
| 3 x 2, 600 uploads | | 21.0, 13.9, 14.8 | | 0.44, 0.54, 0.54 |
| 3 x 8, 600 uploads | | 5.6, 5.6, 5.4 | | 0.60, 0.60, 0.62 |
| 9 x 2, 200 float16 uploads | 7.3, 6.2, 6.8 | 5.3, 4.3, 4.2 | 0.59, 0.58, 0.54 | 0.61, 0.66, 0.64 |

So 24 cores were 3.8, 2.5 and 2.7 times as fast as 6; the first ratio rests on a slow run with 6. The
median receipt comes sooner in seconds, but later within a short burst. The likely cause is that each
worker orders only its own uploads.

## Fewer passes: little left to gain

The guess was that copies dominate. They do not: joining and encrypting 2 MB takes 0.17 ms, parity for
a whole upload 1.1 ms, and its transposition 3.6 ms. In a worker's profile on the reference cluster the
kernel has 41%, the interpreter 28% and cryptography 12%, and only task switches reach 10%.

The variants below ran side by side on one loaded machine, each on nine nodes with 3 uploads per
second. The figure is the workers' CPU time per upload, in one run.

| Variant | ms | Against | Outcome |
|---|---|---|---|
| No read-back before the sync | 251 | 250 | Kept the read-back |
| One directory sync fewer | 209 | 204 | No gain |
| Batches of 4 MiB instead of 2 | 229 | 250 | Not taken: it halves the slow senders that fit in memory, for 3% of a site's cost |
| One batch per upload | 178 | 204 | The same, and 50 MiB more per node |
| Writes on the event loop instead of a thread | 216 | 250 | Not taken: a slow disk would stop the worker's connections, and then have it killed |
| No syncs at all; no writes either | 199; 84 | 204 | Only to split the cost |

Slices are now encrypted straight into their stripe, which removes three copies, and a request is
shielded from cancellation once instead of for each chunk. The gateway's pipeline alone took 18.7 ms per
upload before and 16.6 ms after on nine nodes, and 18.9 and 22.8 ms on three: within that machine's noise.
A wire format without transposition was not built, because 4 ms do not justify a third media type. The
SDK still sends a body in three requests, since a buffering proxy loses a whole one at a cut.

## Idle CPU time

A ping every 2 s to each worker was not free. `benchmarks/idle.py --nodes 3`, side by side, one run each,
in core-seconds per hour of the three nodes' own processes; etcd adds 130 to 265:

| | 2249c7a | 2 cores per node | 11 cores per node |
|---|---|---|---|
| Every worker is pinged every 2 s | 88 | 110 | 233 |
| An unused worker only every 30 s | 77 | 83 | 95 |

## The reference cluster

600 SDK uploads took about 30 s on 9 x 2 cores, against 33 s before and a goal of 18 s. The slower
machines had no idle time. In 24 s, or 48 core-seconds, a node spent:

| | Core-seconds |
|---|---|
| The virtual network's tunnel | 15.5 |
| Stolen by the host | 7.5 |
| Byte workers | 13.5 |
| The node's own process | 4.3 |
| etcd; on its leader | 3; 4.5 |

A node must receive 2.15 GB, and received a steady 85 MB/s. Without any CPU time of Petrel's the burst
would take about 13 s there, and 18 s would need 165 ms per upload instead of 350. `SCHED_BATCH` for the
workers, against the 18,000 task switches per second, changed nothing in one burst.

Moving waiting uploads to other gateways is gone. It had gained 14% of a burst, which is less than the
variation between runs. Its absence is visible, though: for the last 4 to 6 s the slowest machine
finishes its own uploads while the others are idle.

## Attempts that the cluster failed

With full disks, sites were refused 130 times, and the attempt budget then admitted one of them per
second. Every node counts attempts from its mirror, which does not say why one ended. The gateway now
tells the other nodes when the cluster caused the end, and a node that cannot reach an attempt's gateway
assumes that. Counting only the attempts that a gateway reports as the site's fault was rejected: a site
could replace its attempts faster than the reports arrive. A lost message costs an honest site one of
its three free attempts at one node.
