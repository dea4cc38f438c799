# Shortening the burst

## Problem

A burst of 600 uploads took 36 s with SDK bodies and 52 s with float16 on the reference cluster,
against goals of 18 and 30 s. Five 8-core nodes were no faster, and 5,000 sites never finished.

## Where the time goes

CPU milliseconds per SDK upload of 10 MB, summed over nine nodes on loopback, after the change to the
peer frames. The machine was busy, and SHA-256 ran at 0.9 GB/s on it. The limit is for that machine:
it counts only the passes over the bytes, and is an estimate.

| Item | Measured | Limit |
|---|---|---|
| Public TLS and HTTP input, 10 MB | 26 | 8 |
| SHA-256 | 12 | 11 |
| Transposition, vote digest, AES-GCM, sample | 48 | 14 |
| Parity | 9 | 2 |
| Peer frames, 20 MB out and in | 43 | 16 |
| Requests, the mirror and the event loop | 74 | |
| Threads: writing and syncing 22.5 MB, filling the cache | 105 | 20 |
| etcd | 61 | |
| Sum | 378 | 71 |

The profile is flat, and the interpreter is 28% of it. On the reference cluster the nodes were also
9% to 46% idle, while the tunnel took a tenth of each machine. A quarter of a node's samples were
in `pwritev`, mostly first touches of pages that the virtual machine had returned to its host.

**Wrong guess: the slowest node is a slow machine.** It changed with restarts, and always had the
busiest etcd member; where we checked, that was the leader. The nodes made 100 linearizable reads a
second for 22 commits, and each read is a message from the leader to every voter and back. Those
packets probably crowd its tunnel. It saved 49 uploads while most others saved 70.

## Results

One reference cluster, 600 SDK sites, first rounds, in this order, one run each. Times are those of
the nodes' logs. Differences under 10% are noise.

| Variant | Last receipt, s |
|---|---|
| Whole frames, on fresh machines and under a profiler | 541 receipts after 52 |
| b2da61f | 44.0 |
| Whole frames, cheaper probes, and cache preparation in the burst | 53.2 |
| Whole frames and cheaper probes | 48.6 |
| Also paced reads | 34.9 |
| **Also delayed uploads count as a backlog** | **33.7**, and 34.9 in a later run |

| Change | Its own gain |
|---|---|
| A node pauses 0.4 s between reads while uploads wait | 48.6 to 34.9 s. A request may then wait that long for its read, so the pause ends when a round closes |
| A progress probe reuses a read of the last second | None alone: other requests kept the reads running |
| Delayed uploads count as a backlog, at any one node | Within the noise. A gateway that its network starves has no queue, so cache preparation could resume during its last uploads |
| Whole frames instead of TLS records | On loopback, side by side, two runs each: the loop's time fell by 12% to 20% with SDK bodies and 7% to 8% with float16. No gain showed on the reference cluster |
| The ranges of eight float16 blocks at once | Encoding alone: 73 to 60 ms per upload at best, on a busy machine |

On that cluster float16 bodies took 46.2 s, and 5,000 sites 307 s at a steady 17 uploads a second.
With a machine destroyed after 17 s, the SDK's burst took 43.3 s.

## Peer frames

TLS costs several calls, copies and GIL releases for each 16 KiB. The handshake is still mutual TLS,
and the server then sends a random key for each direction through it. A frame is two AES-GCM records
whose nonce is a counter. Keys last as long as the connection, as OpenSSL's do.

Sending fragments without encryption was rejected. They are ciphertext, but the same connection
carries unpublished teacher slices, and authentication alone would still need a pass over the bytes.

## What failed

- **SHA-256 in a thread,** on nodes with spare cores. Waiting for each chunk's hash served uploads in
  turn, and the median receipt came at 0.9 of the burst. Without that wait, five nodes took 7.0, 7.1
  and 7.1 s against 6.9, 6.8 and 6.9 s, for 8% more CPU time. The loop's time fell by only 4%, probably
  because it must wake the thread at each GIL release. This repeats `all-cores.md`, and was removed.
- **Filling the cache during the burst** and then evicting each file from the page cache, so that
  later writes reuse its pages: 53.2 against 48.6 s.
- **Batches of 4 MiB** instead of 2: 321, 325 and 397 ms of node CPU per upload against 329, 341 and 408,
  which does not pay for the memory of slow senders.
- **Moving a `PUT` after a wait of 60 s** was removed. It sent uploads to starved nodes
  (`public-port.md`), curl does not retry, and 5,000 sites finish without it.

## What remains

Five 8-core nodes finished their 120 float16 uploads each after 30, 35, 38, 48 and about 72 s, with
the hashing thread. A second run ranked them alike. The slowest machine used 0.8 of a core for its
loop and was 60% idle, and a `PUT` cannot leave it. Only gateway processes would help, and they were not built.

Untried: fewer etcd voters than nodes, one commit for several gateways' uploads, direct I/O for
parity, and sending the slowest node only its own slices.
