# Rebuilding a dead owner's shards before the close

[Regions](regions.md) supersedes the successor by rotation.

## Problem

With coded stripes, only its owner holds a slice. If the owner is dead, each slice is decoded from k
fragments, of which k - 1 cross the network. On 9 nodes with 600 uploads of 20 MB, that is 10,200
slices and 4.0 GB of peer traffic (calculated). The first version did all of it after the close,
inside teacher wait, even if the node had died an hour earlier.

## Options

| Option | Assessment |
|---|---|
| Record successors in etcd, and give each upload a second layout | Not built. The copies would count towards P1, so they would need syncs, epochs, repair and a format change, to save only time. |
| Write rebuilt slices into the upload's fragment file | Not built. It changes the stored format, and a lost slice would look like lost data. |
| Rendezvous hashing for the successor | Not built. It is stable when a second node dies, but spreads 17 shards over 8 nodes unevenly, and the slowest node sets teacher wait. |
| **A successor by rotation, and a cache without a name** | Chosen. |

`storage/successors.py` maps a shard and the set of live nodes to a node. The coordinator and each
successor evaluate it on their own view; if the views differ, the worker reads from its peers as
before. The successor decodes into one unlinked file per round, whose slices are still encrypted.
Their AES-GCM tags reveal damage, and the fallback is again the peers, so the cache cannot change a
published byte. The same loop serves a node that was left out of an upload and has returned.

The rebuild is one batch of 16 slices at a time. While the node receives uploads, it pauses nine
times as long as each batch took. It stops while a round awaits publication, takes at most half of
the usable disk space, and does not suspend a slow peer, which would keep uploads away from it.

## Measurements

Nine nodes and the sites shared five cores of a loaded machine: 120 sites, 1,000,000 images, 20
findings, every teacher checked. Node 0 was killed. Each cell has three alternating runs.

| Node 0 | Close to publish, s | CPU of nodes 1 to 8 in that time, s |
|---|---|---|
| Alive | 4.1, 3.5, 3.9 | 14.4, 12.0, 13.3 |
| Killed at the close | 5.0, 4.8, 5.5 | 20.1, 18.7, 22.0 |
| Killed 12 s before, without the rebuild | 3.3, 5.7, 3.9 | 14.0, 23.7, 16.5 |
| Killed 12 s before, with the rebuild | 4.4, 2.7, 3.6 | 18.2, 11.0, 14.1 |

The last two rows overlap, so these runs do not establish a gain in time. A count does show the
mechanism: between the close and the publication, workers read 2,040 slices from peers without the
rebuild, and none with it.

With the node killed after half of the receipts, the burst took 20.8, 16.7 and 16.4 s without the
rebuild, and 29.5, 17.8 and 18.6 s with it. In the 29.5 s run, etcd was unavailable for several
seconds; one run above, with no dead node, had the same errors and took 31 s. The shared disk is the
suspected cause.

## A node that dies at the close

No rebuild helps then. The guess was that the decoder or serial reads were slow, and it was wrong.
pyeclib reconstructs a 131 kB slice in 39 µs for k = 4 and in 116 µs for k = 13, copies included.
Reads already go out in batches of 16 slices, four batches at a time, spread over all holders. In a
profile of one survivor, TLS was the largest part of the added work and the decoder did not appear
among the 22 most frequent frames. The reader was left as it was.
