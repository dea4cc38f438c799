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
| Read idle slices shortly before the close | After arrivals over 10 minutes: 4.8 and 9.5 s to publish, against 9.8, 8.2 and 7.3 | Replaced by a [memory cache](upload-path.md) |

The cluster that measured the final code published in 5.2 to 5.5 s in rounds 2 to 5, and in 3.6 to
4.0 s later. The one that had the tile buffers took 3.8 to 5.7 s. They were different machines, so
a gain from the buffers is not ruled out.

| Change for uncached slices | Result |
|---|---|
| Ask the kernel for all of a shard's fragments once one misses the cache | 205 to 85 ms for 600 fragments, on one machine, three alternating runs. Not rerun on the 5-node and 6,000,000-image rounds that revealed the serial reads |

These machines evict file pages after a minute without use, so a realistic round, whose uploads
arrive over its whole window, read its slices from disk. Bursts had hidden that.

## Memory

| Cause | Peak of a node and its etcd member | Fix |
|---|---|---|
| One allocator arena per thread, each keeping its peak | 1,428 MiB after three rounds | One arena, trimmed when idle |
| The coordinator held every owner's audit summary | 1,210 MiB, against 730 on other nodes | It merges one at a time |
| The audit's search copied its matrices | 950 MiB, against 700 | It works in blocks |
| Each waiting upload buffered three chunks | About 80 MiB | A read buffer of 64 KiB |

Three consecutive rounds that each lost a node in mid-burst raised the peak to 1,293 MiB with the
tile buffers, and to 1,065 MiB without. We did not isolate that growth. With 1,000 sites, one node,
usually the coordinator, peaked up to 290 MiB above the median. The statistics blob was a wrong
guess: it has 180 kB.

## Against the baseline, on separate machines

The tag `baseline` and commit 622d438 alternated on one reference cluster with six load machines,
one first round each. Every teacher was checked. The baseline is replicated and uses NumPy.

| | Baseline | 622d438 |
|---|---|---|
| Burst, s | 197, 171, 206 | 63, 69, 67 |
| Close to publish, s | 13.1, 13.8, 22.8 | 4.5, 4.4, 5.8 |
| Teacher wait p99, 20 MB of codes, s | 23.0, 24.1, 32.3 | 13.7, 12.0, 13.4 |
| Server CPU, core-seconds | 1,509, 1,390, 1,499 | 529, 537, 523 |
| Largest peak memory, MiB | 1,281, 1,326, 1,224 | 734, 731, 738 |

## Commits of the performance page

| Figures | Commit |
|---|---|
| Reference cluster, the 600 site machines, one machine against the baseline | c5b4ff2 |
| The first two runs with spread arrivals; slow links and the rush | 8a0d081 with the page cache warmer |
| Scale | c25a442 |
| Flower | 6480e80 |

The 600-machine run was planned for six rounds a minute apart, and its time limit ended it in the
fourth. The node was meant to die after 150 receipts of round 4, and so died after about 10 of
round 3, with the other uploads in progress. The signal that ended the sites probably also cut 61
of their reports; their logs have all three rounds.
