# One round in Flower and in Petrel

Flower is the closest system that can run the same job. The goal was a round at least 5 times faster on
the same cores, with Petrel's TLS and durability on. **The measured ratio is 3.9, a miss.** From the
last upload to the last download, Petrel is 12 times faster.

## Method

390 sites each upload 20 million float16 values (40 MB) and download the 40 MB result, over loopback. The
server, or all three Petrel nodes with their etcd members, share two pinned cores; the sites share four
others. Both check sampled cells against NumPy. Petrel's smaller 8-bit uploads and deltas are not used.

| | Flower 1.42, gRPC server | Petrel at `6480e80` |
|---|---|---|
| Rule | 15% trimmed mean | screening, filter, calibration, trimmed mean, noise |
| Transport | plaintext | TLS, and mutual TLS between nodes |
| Storage | none | encrypted on three nodes, and synced before the receipt |

Flower's server and sites together need 0.31 GB per site. At 390 sites they peaked at 123 GB of the
machine's 135 GB, so the limit is near 410; no larger count was run. A prototype measurement had found
the gRPC server about twice as fast as Flower's newer SuperLink runtime, so it is the stronger opponent.
Flower ran in its own virtual environment, with telemetry and update checks off.

```sh
python benchmarks/flower_round.py --sites 390 --memory-cap-gb 130 --node-cores 30-31 --load-cores 26-29
python benchmarks/round.py local --sites 390 --rounds 1 --nodes 3 --download plain \
    --node-cores 30-31 --load-cores 26-29
```

The two alternated, three times, on an otherwise idle AMD EPYC virtual machine with one ext4 disk.

## Results

All three runs in order, with the median in bold.

| Seconds | Flower | Petrel | Ratio of medians |
|---|---|---|---|
| Whole round | 883, **498**, 466 | 119, **127**, 151 | 3.9 |
| Upload | 383, **161**, 133 | 88, **101**, 122 | 1.6 |
| Combine | 317, **171**, 159 | 12.0, 9.8, **10.3** | 17 |
| Last upload to last download | 500, **336**, 333 | 31, 26, **29** | 12 |
| Server CPU | 697, **443**, 442 | 237, **254**, 291 | 1.7 |
| Peak server memory | 78.5 GB | at most 622 MiB per node | |

- The runs vary widely: pair by pair, the ratio is 7.4, 3.9 and 3.1. Flower's first run was the first
  to touch 120 GB of the virtual machine's memory, which probably explains it.
- Petrel's upload became slower in each run, and 0, 21 and 168 requests timed out and were repeated. The
  cause was not investigated.
- Flower's transfers are probably limited by its sites. Outside the server, its last two runs used 1,230
  and 1,350 core-seconds, which fills four cores for as long as the transfers took. With more cores for
  the sites the ratio would be lower.

## Why the goal is missed

Five times would need a round of 100 s, so at most 200 core-seconds on two cores. Petrel uses 254, and
four fifths of its round is the upload, in which the three nodes store every byte three times and send
two copies through TLS. Flower stores and encrypts nothing.

One node does less work, but its event loop thread is then the limit. With 120 sites at `ecef456` that
thread used a whole core, about a third of it for the SHA-256 of the bodies and a fifth for TLS reads.
A profile of that node during the upload has no hot spot in Petrel's own code:

| Share of CPU | |
|---|---|
| 23% | Linux |
| 23% | OpenSSL, for TLS and SHA-256 |
| 23% | the Python interpreter |
| 16% | the C library, of which 10 points are memory copies |
| 6% | Petrel's C encoder |

Faster C cannot close the gap. The candidates are hashing outside the event loop, fewer copies and more
than one process per node; none was tried for this comparison. Flower cannot run the real size on this
machine at all: 600 sites would need about 120 GB for its server alone.

## An earlier series

At `670253c`, before stripes and fragment writes were batched, the ratio was 3.3. That series had 120
sites, the most that fit in 40 GB, and ran on a busy machine. The difference from 3.9 is therefore not
a measured gain.

| Seconds, median and range of three | Flower | Petrel, 3 nodes | Petrel, 1 node |
|---|---|---|---|
| Whole round | 144 (143 to 146) | 43 (40 to 48) | 46 (44 to 47) |
| Upload | 23 (23 to 27) | 33 (30 to 34) | 31 (28 to 31) |
| Combine | 74 (67 to 77) | 3.2 (3.0 to 3.9) | 4.1 (4.0 to 4.4) |
| Last upload to last download | 121 (116 to 123) | 10 (10 to 14) | 15 (15 to 17) |
| Server CPU | 140 (139 to 145) | 84 (80 to 89) | 54 (51 to 60) |

## Repeated for release 0.5.0

The method is the same, on a machine that ran nothing else, but with 200 sites, so that Flower needs half of the
memory. Petrel was at commit 8b396636, and ran once with Flower's arrays and once with `--sdk`. Its round is the burst
plus the teacher wait, and every teacher was checked. The three runs are in order.

| Seconds | Flower | Petrel, float16 | Petrel, SDK |
|---|---|---|---|
| Whole round | 247, 161, 158 | 63.9, 57.9, 57.0 | 41.9, 45.5, 44.9 |
| Upload | 51, 24, 22 | 27.8, 27.0, 24.9 | 14.1, 15.7, 16.3 |
| Combine | 136, 78, 77 | 29.2, 25.5, 26.4 | 25.4, 27.4, 26.2 |
| Server CPU | 264, 172, 168 | 127, 115, 113 | 84, 92, 90 |
| Ratio of the medians | | **2.8** | **3.6** |

**The goal of 10 is missed, and the ratio has fallen.** The site counts and machines differ, so the fall is not
measured side by side. Uploads per site take half as long as before, but combining takes 26 s instead of 10. The likely
cause is that version 1 now waits for the collusion scan, whose cost hardly depends on the sites: with 40 sites on six
cores, version 1 takes 5.7 s to publish and version 2 takes 1.1 s. A later round would compare better; it was not run.
