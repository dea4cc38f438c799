# From a shard's slice to the site

## The path and its limits

The target has 45,000,000 cells in 245 shards, 27 nodes in three regions 70 ms apart, and 6,000 sites. The sizes are those of version 12 of the load generator's 3,000 sites on 4,096 x 45 cells, with shuffled images: a patch of 1.33 bits per cell (7.5 MB) and a state of 4.45 (25 MB). The limits are calculated for 200 MB/s per node. CPU times are the best of 30 on a shared machine, where they varied by up to 1.8 times.

| Sequential step | Work | Limit, s |
|---|---|---|
| The slices reach every node | 32.5 MB in and out per node. Across regions 65 MB in all; it was 585 MB | 0.2, beside the shards' computation |
| Decode the codes | 0.11 core-s per node; it was 0.2 to 0.25 | Beside the next row |
| Hash and write | 0.07 core-s for the labels, 0.045 for the codes, 0.025 for the state | 0.11 |
| Report, commit, reach the mirrors | About three round trips | 0.2 |
| Download | 1.67 GB per node; 2.5 GB with a region lost; 7.5 MB at 10 Mbit/s | 8.3; 12.5; 6.0 |
| Decode and hash at the site | 0.2 to 0.3 core-s, now during the download | About 0 |

So the download is over 90% of this path, and only fewer bytes or evenly loaded nodes can shorten it much.

## Changes

| Change | Its own gain |
|---|---|
| An owner sends a slice to one relay per other region, and replaces a relay that fails | 2 crossings instead of 18, by count. Not timed |
| A core no longer waits until f + 1 nodes have its last slice | One round trip per shard, by reasoning. Not timed |
| Each file has its own writer | With all slices at once, the patch is synced after 0.05 to 0.07 s instead of 0.30 to 0.43 s. All files took 0.36 to 0.42 s, which is no gain |
| Nodes apply a section in C | All files in 0.29 to 0.31 s instead of 0.36 to 0.42 s; 1.7 ns per cell instead of 3.2 in NumPy. On a dense patch, as of version 1, C is slower: 6.7 against 4.6 ns in one loaded run |
| The SDK decodes and hashes during the download | It no longer holds the whole patch. Not timed: the round benchmark still adds the whole decoding time to each site's wait |
| A first download is encoded in one form, on 3 threads instead of 8 | 0.41 core-s instead of 0.74 on one thread. In the national runs, the first byte of version 1 followed the publication by 1.2 to 3.2 s before, and by 0.9 to 2.0 s after |
| One node per region fetches a missing blob, with four chunks in flight | One crossing per blob instead of one per node, counted in a test without sockets |
| Optional work waits for the downloads of one node, not of all | 20 s instead of 270 s at the target, calculated. The collusion scan waits for this |

The assembly times are three alternating runs on three shared cores, each the best of five. In the first national run, the median node had synced all files 0.06 s after its last slice, and the slowest after 0.27 s.

## Entropy

Against the entropy given the finding, the first download of every version is 3 to 4% larger, and the patches of versions 4 to 12 are 4% larger. That of version 3 is 9% larger. **Version 2 misses the goal of 10%,** with 0.448 bits per cell against 0.384.

## Slow links on a saturated node

**The guess was that fast sites starve slow ones.** They mostly do not. All sites need the same bytes, so equal shares of the node's link are already optimal, and TCP comes close to those.

One real node sent 7.5 MB to each of 40 sites with the national links, through a token bucket in a router, with a round trip of 20 ms. The rate of 288 Mbit/s gives a site the national share, and 192 Mbit/s that with a region lost. The alternative fixes each connection's send buffer at 256 KiB. The table has the slowest site's seconds in each run, on a shared machine. CUBIC was not permitted in the namespace, so Reno is the only loss-based algorithm here.

| Algorithm, Mbit/s, router's queue | Limit | As built | Fixed buffer |
|---|---|---|---|
| BBR, 288, 50 ms | 8.3 | 8.7, 10.1, 9.7 | 9.4, 9.4 |
| BBR, 288, 2 s | 8.3 | 9.2, 9.3, 8.9 | 8.6, 9.1 |
| BBR, 192, 2 s | 12.5 | 12.7, 12.8 | 12.9, 12.7 |
| Reno, 288, 50 ms | 8.3 | 8.6, 9.0, 8.8 | 8.8, 8.8 |
| Reno, 288, 2 s | 8.3 | 9.9, 10.0, 10.1 | 8.7, 8.6 |
| Reno, 192, 2 s | 12.5 | 16.6, 16.2 | 12.7, 12.7 |

The fixed buffer clearly wins only with a loss-based algorithm behind a queue of seconds. There it also cut a health probe's delay from 2 s to under 0.5 s, and 2 s is the failure detector's timeout. It would limit every distant site to 256 KiB per round trip, so it is not built. Starting slow links first was not tried. [A later design](download-scheduling.md) sizes the buffer for each path.

## Duplicate downloads

In the third national run (commit 655038b3), the nodes logged about 10,000 downloads of each version for 6,000 sites. Busy sites explain at most 1,080. The load generator's request counts separate two causes.

| Version | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| File, MB | 22.4 | 2.9 | 6.6 | 6.9 |
| Logged downloads | 10,525 | 9,642 | 10,352 | 10,444 |
| `GET` requests for the file | 11,397 | 3,655 | 4,388 | 4,460 |
| Failed requests of any kind; of which timeouts | 5,248; 4,849 | 535; 159 | 853; 713 | 899; 677 |
| Publication to download, p50; p99, s | 16.0; 31.0 | 2.2; 7.7 | 4.7; 10.5 | 4.9; 10.1 |

**Version 1 has resumed downloads.** On saturated links, the read timeout of 2 s expires, and the site continues with a range. The log counts each such request with the file's whole size. The timeout also detects a dead node, so it is unchanged.

**Later versions had real duplicates.** The log's count is 6,000 plus the `GET` requests, so every site's poll was answered with the patch. Without the busy sites and all failures, at least 34 to 41% of the sites still requested it again. The manifest shared its first write with the patch, and waited in the link's queue behind other sites' patches. With the tunnel's packets of 60 kB, a node's 222 initial windows hold 133 MB, or 0.45 s. The second poll's small answer won by more than the SDK's 0.25 s, and the site downloaded from that node, in another region.

A worker now sends the manifest by itself, and a patch of over 256 KiB follows after 50 ms. `experiments/duplicate_downloads.py` runs 120 sites on three nodes with uplinks of 430 Mbit/s. The table has versions 3 to 5, of 0.7 to 0.9 MB. The variants ran side by side at a load average near 200, the first run with 2 workers per node and the others with 8. The byte count is a difference of interface counters, and was up to 8% too low in some runs.

| Variant | Second requests, by run | Bytes received per byte needed | Publication to the last download, s |
|---|---|---|---|
| Before | 46, 69, 47; 45, 73, 52; 67, 70, 66 | 1.33 to 1.57 | 1.5 to 2.2 |
| Manifest first, no pause | 0, 0, 2; 6, 31, 25 | 0.93 to 1.24 | 1.3 to 1.8 |
| **Manifest first, 50 ms** | 0 in all nine | 0.92 to 1.02 | 1.2 to 1.6 |

**With packets of 1,500 bytes there is no gain,** because the initial windows are small. In three runs of versions 2 to 5, the old code had 0 to 6 second requests. The new code had none in nine versions, and 8, 31 and 41 in the others, with at most 1.04 times the bytes. The 31 and 41 were in one run, and 40 sites are one node's, so a node that lacked a core is the likely cause; that was not established. The change has not run on separate machines.

A longer grace in the SDK was not built, because every site of a silent node would wait for it.

Wrong guesses:

- **A queue or a slot limit delays the downloads.** Every node started within 0.23 s of the publication of version 2, and each site has a reserved bulk slot. `last_start_seconds` reached 10 s, but it includes resumed requests and the busy sites' nine sequential repetitions.
- **The nodes caused version 2's p99.** One load machine did. Without it, the p99 was 4.1 s instead of 7.7.
- **The limit is that of 27 links.** The sites share 18 machines. At an assumed 300 MB/s each, version 3 needs 7.3 s, and 90% of the sites had it after 7.2 s.

## Not built

- **The state on only f + 1 nodes before the publication.** The publication already waits for only the fastest f + 1, and each of those would receive as much as now. In the national run, the state was synced before the codes.
- **Publishing before the state is durable.** It would save under 0.2 s, and backups, retractions and upgrades would have to handle a version without a state.
- **Downloading ranges from two nodes.** It looked worth about 1 s, if sites chose nodes at random. The second national run was less even: nodes served 210 to 543 requests for version 3, repetitions included, and finished after 8.9 to 20.5 s. Nodes now [move downloads](download-scheduling.md) instead.

## The SDK of 0.4.0

It obtained the right labels, provisional ones included, for seven versions from five nodes in three regions, also after skipping versions. Every patch had transposed blocks, so it downloaded the patch and then `codes` each time.
