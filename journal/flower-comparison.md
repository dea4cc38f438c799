# One round in Flower and in Petrel

Flower is the closest system that can run the same job. The goal was a round at least 5 times faster on
the same cores, with Petrel's TLS and durability on. **The measured ratio is 3.3, a miss.** From the
last upload to the last download, Petrel is 12 times faster.

## Method

120 sites each upload 20 million float16 values (40 MB) and download the 40 MB result, over loopback. The
server, or all Petrel nodes with their etcd members, share two pinned cores; the sites share four others.
Both check sampled cells against NumPy. Petrel's smaller 8-bit uploads and deltas are not used.

| | Flower 1.42, gRPC server | Petrel at `670253c` |
|---|---|---|
| Rule | 15% trimmed mean | screening, filter, calibration, trimmed mean, noise |
| Transport | plaintext | TLS, and mutual TLS between nodes |
| Storage | none | encrypted and synced on every node before the receipt |

120 is the largest count, in steps of 10, at which Flower's server and sites together fit in a cap of
40 GB: they peaked at 39.2 GB, and 130 sites exceeded it. A prototype measurement had found the gRPC
server about twice as fast as Flower's newer SuperLink runtime, so it is the stronger opponent. Flower
ran in its own virtual environment, with telemetry and update checks off.

```sh
python benchmarks/flower_round.py --sites 120 --node-cores 30-31 --load-cores 26-29
python benchmarks/round.py local --sites 120 --rounds 1 --nodes 3 --download plain \
    --node-cores 30-31 --load-cores 26-29
```

The three configurations alternated, three times, on an AMD EPYC virtual machine. The machine was busy
(load average above 100 on 32 cores), so the benchmark ran at raised priority. An earlier series at
normal priority gave the same medians to within 5%.

## Results

Median, and the range of three runs.

| Seconds | Flower | Petrel, 3 nodes | Petrel, 1 node |
|---|---|---|---|
| **Whole round** | 144 (143 to 146) | 43 (40 to 48) | 46 (44 to 47) |
| Upload | 23 (23 to 27) | 33 (30 to 34) | 31 (28 to 31) |
| Combine | 74 (67 to 77) | 3.2 (3.0 to 3.9) | 4.1 (4.0 to 4.4) |
| Last upload to last download | 121 (116 to 123) | 10 (10 to 14) | 15 (15 to 17) |
| Server CPU | 140 (139 to 145) | 84 (80 to 89) | 54 (51 to 60) |
| Peak server memory | 24.8 GB | 0.6 GiB per node | 0.6 GiB |

## Why the goal is missed

The upload is three quarters of Petrel's round, and is slower than Flower's. Three nodes on two cores use
both fully, and store every byte three times. One node stores a third of that but is no faster, and
uses only 60% of the two cores, which suggests that its single event loop is the limit.

A profile of the single node over a whole round has no hot spot:

| Share of CPU | |
|---|---|
| 27% | Linux, of which 10 points are context switches and wake-ups |
| 23% | the Python interpreter |
| 21% | OpenSSL, for TLS and SHA-256 |
| 7% | memory copies |
| 7% | Petrel's C: encoding, decoding and the trimmed sum |

Five times would need a round of 29 s, so an upload of about 19 s. Faster C cannot give that. The
candidates are fewer thread handoffs and copies per shard, and more than one process per node; none was
tried for this comparison. Flower cannot run the real size in this memory at all: 600 sites would need
about 120 GB for its server.
