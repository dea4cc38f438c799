# The upload path

## Problem

At 039d992 a burst of 600 uploads took 50 to 64 s on nine two-core machines, and the median receipt
came at 85% to 96% of it: uploads shared each node equally, so overload at a deadline delayed nearly
every site. An upload whose gateway died started from byte 0. Thread counts and budgets were
constants, and a node warmed its page cache before the close, on machines that evict it in a minute.

## The limit

With nine nodes, k = 4 and the gateway as one holder, each stored byte is sent to peers twice and
written 2.25 times. Per node and burst of 600 (calculated):

| | 4-bit body, 10 MB | float16 body, 40 MB |
|---|---|---|
| From sites, GB | 0.67 | 2.67 |
| From peers, and again to peers, GB | 1.33 | 1.33 |
| Written and read back, GB | 1.5 | 1.5 |
| At 220 MB/s inbound, s | 9 | 18 |
| TLS at 0.7 and SHA-256 at 0.6 core-s per GB, writes at 0.5 to 3, core-s | 3.5 to 7 | 6 to 10 |

Those link speeds need both cores, because the machines' network is a tunnel on the nodes' own CPUs.
During a burst it took 0.7 of a core on the slower machines and etcd 0.2, beside Petrel's 0.7.

On the event loop, the time per upload is flat and follows the bytes: TLS 40% (Python's `ssl` costs
two calls and two GIL releases per 16 KiB record), SHA-256 8%, conversion, AES-GCM and parity 13%.
pyeclib's copies are under 2%, and the sample on every node is under 2% of the bytes, so both stayed.

## Results

**One quiet machine,** nine nodes with two pinned cores each, 360 float16 uploads, 8-bit storage, no
collusion scan, three alternating runs. The second column has the order, the batches and a cache that
did not yet pause; it also has the new publication, so only its first two rows are this work's alone.

| | 67fd932 | 7c3e3a4 |
|---|---|---|
| Burst, s | 20.4, 15.1, 15.4 | 19.9, 17.6, 17.6 |
| Median receipt, s | 19.5, 14.5, 14.3 | 10.5, 9.5, 9.5 |
| Close to publish, s | 7.0, 5.6, 6.1 | 5.1, 4.1, 4.6 |
| Server CPU, core-s | 397, 267, 274 | 334, 271, 283 |

**The reference cluster,** 600 sites, no added delay, one run per figure. The slowest machine changed
from run to run, and lost up to 38% of a core to its host, so differences under 20% are noise.

| | Burst, s | Median receipt, s |
|---|---|---|
| 039d992, float16 by `PUT` | 52.8 | 42.8 |
| 039d992, 8-bit codes by `PUT` | 43.3 | 36.7 |
| float16 by `PUT`; the nodes finished after 27 to 62 s | 61.9 | 21.9 |
| 4-bit votes by `PUT` | 40.3 | 16.4 |
| SDK, no uploads moved | 40.8, 49.4 | 22.3, 22.0 |
| **SDK, uploads moved below a quarter of the body** | 37.0, 40.8 | 19.7, 22.9 |
| SDK, moved below half | 39.6, 45.4 | 21.1, 22.1 |
| SDK, also a quarter of the queue of a holder for which most gateways wait | 44.5, 53.5 | 24.0, 24.5 |

The median receipt meets its goal of 0.6 times the burst. **The bursts miss theirs, 18 and 30 s.** The
slowest machine sets the end: as a gateway for `PUT`, and also as a holder, since every batch waits
for it. Its tunnel alone needed about 24 of the 36 core-seconds that 18 s would give it. A burst with
a destroyed machine was not measured there.

## Order

Slow senders go first, then the shortest remainder. A request that has waited 10 s precedes both, so
that proxies see traffic (now 30 s, and a bounded share: `public-port.md`). A turn covers only bytes that have arrived, so a stalled sender holds none.

**Ordering the transfers to peers is not enough.** When the event loop is the bottleneck, it reads
every connection in each iteration and the transfer budget never fills. So the loop also admits a
limited number of input bytes per iteration. Five nodes on a loaded machine, 60 float16 uploads, all
variants at the same time, one run each, without the cache:

| Input per iteration | Shards per step | Batch | Node CPU, core-s | Median / burst |
|---|---|---|---|---|
| Unlimited (before) | 2 | One stripe | 27.8 | 0.94 |
| 256 KiB | 4 | 1 MiB | 34.2 | 0.53 |
| 1 MiB | 8 | 1 MiB | 29.7 | 0.68 |
| **1 MiB** | **8** | **2 MiB** | 27.4 | 0.65 |
| 2 MiB | 8 | 1 MiB | 26.1 | 0.73 |

With only 12 uploads per node, the ratios are higher than with 67.

- **Wrong guess: batches would save CPU time.** They only paid for the order. The first version made
  10% more calls than equal sharing, but the calls were slower, probably from cold CPU caches, and it
  sent twice as many frames to peers. On a quiet machine its burst took 13.7 s against 9.4.
- **Wrong guess: a sender's rate identifies a slow link.** The time before the first byte, and the
  node's own latency between requests, made every sender slow at the start of a burst. Now a sender is
  slow if most of its bytes came in reads that it did not fill. That is relative to the node's load.

## Unequal machines

One machine of the reference cluster is often two to four times slower than another. Its work as a
holder cannot move, but the gateway's work is 60% of its traffic. A node whose queue is longer than
the others' therefore refuses resumable uploads that are less than half done, once each, and the SDK
starts again elsewhere. A `PUT` is never refused, because curl would not retry.

**Wrong guess: more moves balance better.** The slow nodes still finished last, so we moved 100 and
then 250 uploads instead of 60. Each move wastes a batch and a handshake, sites pick their next node
blindly, and the bursts grew longer.

Dropping the slow node as a holder was rejected on paper: it would rebuild its files from four times
the bytes, and lack its own slices at the close. Sending it only its own slices, and no parity, would
remove 56% of its writes. That is untried, and helps only with one slow machine, while we saw up to four.

A destroyed gateway cost the SDK 8 s, because a shorter probe timeout fails under overload
([client-failover.md](client-failover.md)). Once a probe is late, the SDK now also asks another node,
which knows from its own failure detector.

## Adoption

The receipt's SHA-256 must be the server's own, and `hashlib` cannot save its state.

| Option | Verdict |
|---|---|
| Save the hash state, and name two attempts in the manifest | Needs our own SHA-256, and two keys and layouts in every reader and repair |
| The site sends the start again, only to be hashed | Saves the cluster's work, but not the 4 Mbit/s uplink |
| **Restore the start of the body from the old stripes, and process it as new** | No new stored format, and a durable layout on live nodes |

It costs the cluster one more read and write of the adopted bytes, and works only for the SDK's
bodies, which the slices keep exactly. The old gateway's last batch, up to 2 MiB, is lost.

## The slice cache

The preparer decrypts a node's slices into one matrix per shard as uploads are saved. Filling it took
a seventh of a slow node's time in a burst, mostly for first-touch page faults, so it pauses while
uploads wait, as does the collusion scan. After a burst the close therefore reads from the page cache.

Four rounds that each lost one of five nodes in mid-burst peaked at 385, 387, 371 and 433 MiB without
the cache (100 sites, one run). The earlier growth after node losses did not recur at that size.

## Not built

- **Fragments outside TLS,** authenticated under a key from the TLS connection. They are ciphertext
  already, and it might save a third of the loop's time, but peers must use mutual TLS.
- **No read before the sync** would save about 4%, and no longer notice a replaced file.
