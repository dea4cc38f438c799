# Speed and memory on separate machines

[The performance page](../docs/performance.md) has the current figures and the hardware. This entry
records how they came about. Unless it says otherwise, a figure is from one run of 600 sites on the
reference cluster, whose machines differ up to twofold in speed, so a difference under 10% is noise.
[single-changes.md](single-changes.md) repeats each change alone on quieter hardware, and
[redundancy.md](redundancy.md) has the largest gain, coded groups.

## Where the burst's time goes

The calculated limit, 24 s, assumes that a node moves bytes as fast as `benchmarks/link.py` does.
But the machines' network is a tunnel that runs on the nodes' own two cores, and that benchmark
already fills both. Every core-second that Petrel spends therefore adds half a second.

| Per node, in 30 s of an 80 s burst (commit 4a77f7b) | Core-seconds of 60 |
|---|---|
| Tunnel, including its kernel threads and interrupts | 23 |
| Petrel's event loop: TLS, HTTP, SHA-256, peer calls | 12 |
| Petrel's threads: encoding and page-cache writes | 12 |
| etcd | 2 |
| Idle, or taken by the host | 14 |

The rows overlap slightly, because interrupts are also charged to the thread that they interrupt.
To reach 1.5 times the limit, Petrel would have to fit about 14 core-seconds per node; it needs
about 45. After the changes below, the node's profile is flat: kernel 34%, TLS and SHA-256 26%,
interpreter 15%, copies and `malloc` 14%, and 7% for code conversion, hashing, encryption and
parity. Each stripe waits for every holder, so the slowest machine sets the pace while the fastest
idles 40% of the time. On loopback, with two cores per node, half as many sites take 12.4 s.

## The upload path

| Change | Burst, s | Kept |
|---|---|---|
| Start (4a77f7b) | 84, 81 | |
| Encode up to 8 stripes per hand-over, so that they share one request per peer; raise the collector's threshold; fewer etcd reads | 61 | Yes |
| Also encode and write on the event loop | 52, 57 | No: a slow disk would stall the loop |
| Encode on the loop, write in one batched thread | 54, 53 | Yes, with two cores or fewer |
| The same, but encode in a thread | 57 | With more cores |
| Twice the bytes in transfer | 56 | No |
| aiofastnet's TLS transport | over 88, unfinished | No |
| Hash bodies in a thread, one local node on three loaded cores | 25 against 22 | No; inconclusive |

- **Batching was the fix.** A stripe cost 3.6 ms of interpreter time, mostly for eight requests that
  each carried one fragment. The outbox could batch, but only once a peer fell behind.
- **aiofastnet failed twice.** It avoids releasing the GIL for each TLS record, which looked
  decisive. In the first trial 9 of 600 uploads stalled for 50 to 110 s; in the second the burst
  did not finish while the nodes were half idle. We did not find the cause.
- **Short samples misled us.** Throughput over 15 s ranked the variants differently from whole
  bursts, because a slow node first serves its own sites and then its peers.
- **Direct I/O was not built.** A write to fresh page cache cost 3 core-seconds per GB on these
  machines, and a direct write 0.3, so it looked like the main cost. In later rounds writes took
  only 4 core-seconds per node. Direct I/O would also need a new record format, and would send the
  verification before each sync to the disk.
- **Four stripes in transfer per upload,** instead of one, cut the median receipt of a lone upload
  from 1.04 to 0.88 s. The p99 stayed near 2 s.

## From the close to the download

Alone on two cores, reading, decrypting and combining a node's 17 shards takes 0.65 s. In a round it
took 1.8 s on the fastest machine and 4.2 s on the slowest, because each node also receives, hashes
and writes the whole teacher. Taking shards from a slow owner does not help: sending a tile costs it
more than combining it.

| Change | Result | Kept |
|---|---|---|
| One thread reads local slices, instead of three that compete for the GIL | 0.15 s per tile instead of 0.25; no measurable change in the total | Yes, it is one semaphore |
| Start shard tasks during the statistics | None measurable. It caused two bugs: workers that gave up waiting, and stale tasks after failed passes | No |
| Keep tile buffers between rounds, since page faults were 28% of the profile | None measurable, and 160 MB more in every burst | No |
| Keep file descriptors open, and skip the checksum where AES-GCM follows | 23 against 34 ms per tile alone; no gain beside a computing thread | Not built |
| Read idle slices shortly before the close | After arrivals over 10 minutes: 4.8 and 9.5 s to publish, against 9.8, 8.2 and 7.3 | Yes |

These machines evict file pages after a minute without use, so a realistic round, whose uploads
arrive over its whole window, read its slices from disk. Bursts had hidden that.

## Memory

| Cause | Peak of a node and its etcd member | Fix |
|---|---|---|
| One allocator arena per thread, each keeping its peak | 1,428 MiB after three rounds | One arena, trimmed when idle |
| The coordinator held every owner's audit summary | 1,210 MiB, against 730 on other nodes | It merges one at a time |
| The audit's search copied its matrices | 950 MiB, against 700 | It works in blocks |
| Each waiting upload buffered three chunks | About 80 MiB | A read buffer of 64 KiB |

With the tile buffers still kept, three consecutive rounds that each lost a node in mid-burst
raised the peak to 1,293 MiB. We did not isolate that growth.
