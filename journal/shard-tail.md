# The tail of the shards

In a national run of 0.5.0, the cluster idled for 5 to 24 s while one slow server combined its shards. This entry supersedes "Standbys still pause while uploads wait" in [national-publication.md](national-publication.md) for the shards that a node is assigned, and "Fetching during a burst" in [lost-region-at-close.md](lost-region-at-close.md) for absent owners. National figures are for 27 nodes, k = 13, 370 MB per stored shard and 227 MB/s per link.

**Sending a shard takes longer than combining it:** 1.6 s of a link, against 0.6 core-s. So no scheduler can repair the wrong placement after the close. The votes must be on a fit node before it.

## The designs

`experiments/slow_server.py late-verdict:DESIGN` has nine nodes with quotas of 0.55 cores, k = 4, and 300 sites with 1.1 GB of votes. One node has a third of that quota, and gets its verdict 3 s into the burst. The round closes at its last receipt, and every teacher was checked. Bytes are all loopback traffic, per uploaded byte.

The machine was shared. Its load then rose until it lost over 40% of its CPU time to other tenants, so **we did not get three comparable runs of any design.** The table has every run that finished; one more exceeded its 200 s on the overloaded machine. Parentheses mark those on the overloaded machine, and an asterisk those with 400 sites. The bytes are the more reliable figure.

| Design | Burst, s | Shards, s | Bytes before the close | Bytes after it |
|---|---|---|---|---|
| Before | 14.5, 15.0*, (48.9) | 3.5, 4.3*, (7.5) | 3.36, 3.36*, (3.47) | 0.49, 0.48*, (0.40) |
| Move the shards at the close, and decode them in workers (`after-close`) | (29.8) | (2.4) | (3.39) | (0.49) |
| Move them at the close, and copy them from the slow owner (`copy-after-close`) | (51.5) | (4.5) | (3.40) | (0.21) |
| Cache every standby shard in the burst (`all-standbys`) | 15.9 | 1.4 | 4.29 | 0.04 |
| **Cache the assigned shards in the burst, and copy from the slow holder** | 15.4, 17.4*, 14.6*, (41.5) | 1.5, 1.8*, 2.3*, (3.1) | 3.50, 3.60*, 3.63*, (3.68) | 0.04, 0.04*, 0.14*, (0.07) |
| The same, but drop that holder and decode (`drop-and-decode`) | 13.8 | 1.4 | 3.55 | 0.05 |
| **The same, but drop it and send its slices to the standbys** (`drop`) | 13.9*, 14.8*, (32.0) | 1.7*, 1.7*, (1.6) | 3.45*, 3.43*, (3.68) | 0.03*, 0.03*, (0.07) |

Both bold designs are in use. A running upload drops the slow holder where a new one would omit it, which needs a large cluster. Nationally, by calculation:

| Design | Traffic added to the burst's 270 GB | After the close |
|---|---|---|
| Decode at the close | None | 43 GB on 26 links: 7 s |
| Copy from the owner at the close | None | 3.3 GB on one link: 15 s |
| Every standby shard | 88 GB | None |
| Drop the holder and decode | 43 GB | None |
| Copy from the slow holder | 3.3 GB, all through the slow node | None |
| Send to the standbys | None, besides the dropped holder's own slow repair | None |

**The placement did not change.** `get_owner` and `place_stripe` are stored format. Putting an omitted owner's data fragments on its standbys would need a new format, would fail in the half of the stripes where the standby has its own slice, and would save 1% of the traffic. The gateway's copy is an optional record at its own offset instead, and a reader that misses it decodes.

Our first reproduction failed: the slow gateway's last uploads gave the standbys time to copy everything, and the shards took 1.2 s. The experiment therefore forces the backlog until the close.

## What 27 machines then showed

One run of the first version, which had no dropping yet. Most rounds had two unfit nodes, and several others lost half of their CPU time. A node with a full cache needed 1.0 to 2.1 s for its shards.

| Round | Close to publication, s | Cause of the tail | Change |
|---|---|---|---|
| 2 and 3 | 6.0 and 7.2 | Up to six nodes had 12 to 60% of their rows uncached, and needed up to 5.4 s. Most also lacked a few rows, and each batch from the disk waited for those on a congested link | A pass reads the disk first, and the network afterwards. A slice that a spare holder lacks gets 3 s to arrive |
| 3 | | Standbys lacked the last 60 to 400 rows of the shards that they had taken over, which waited behind their other standby shards | Those are separate sequences |
| 4 | 11.5 | A verdict came 1 s before the close. The owner idled, and its standbys decoded for 8 s | An owner that stores most of its slices races them |
| 5, a region lost at the close | 29.0 | Standbys had copied for 15 s at only 100 MB/s. The last nodes then decoded while the links were half idle | The next batch starts before the last has ended, and 20 fetches run instead of 12 |

We read these causes from the logs and the code. The changes have tests, but this entry has no measurement of their gains. None of the causes showed on one machine, whose links have no delay.

## A healthy node

One node with 6,000 sites and nine national shards, on six cores, took 1.13 s and 5.2 core-s, with its workers over 80% busy (one run). Caching during the burst cost 9.7 core-s, against about 250 for a national node's burst. Encoding a slice takes 3 ms, and loading the inputs 30 ms. So the expected per-shard overheads do not exist, and delivery and assembly were left as they were.

The experiment's `healthy` scenario, in two alternating runs on the overloaded machine. They show no difference in the burst that exceeds the noise.

| | Burst, s | Shards, s | Servers' core-s | Largest node, MiB: first round; second |
|---|---|---|---|---|
| Before | 23.8, 30.4 | 3.3, 2.8 | 121, 145 | 789, 763; 1,133, 743 |
| After | 22.9, 37.4 | 2.3, 2.7 | 117, 164 | 908, 751; 697, 700 |

Half of a national shard's time copies rows from the cache into a tile. `experiments/tile_copies.py`, in CPU milliseconds per shard:

| Rows reach the kernel by | Three alternating runs |
|---|---|
| **A copy, in parts of nine findings** | 374, 413, 391 |
| A copy, in parts of three, which need a third of the buffer | 551, 590, 613 |
| Mapping each row's pages | 587, 567, 690 |
| Nothing: the limit | 230, 168, 203 |

Mapping a part that is already contiguous and in the order of the sites took 47 ms instead of 84. But that order is known only at the close, and the rule's arrays all follow it. It is not built.

## A lost region still misses 25 s

An absent owner's shards are now decoded during the burst, once it has been absent for 3 s. A shorter absence is usually a busy node. After a loss at the close, decoding starts during the statistics. In single local runs, the shards took 3.6 s against 4.2 s after a loss at the close, and 2.5 s against 3.3 s after one at the peak. The bytes after the close did not fall, because that burst ended within the 3 s.

If no standby has copied anything, a region's shards span 13 to 17 stripes, and each needs 12 remote fragments. That is 3.2 to 4.2 GB per survivor, or 14 to 18 s, before 9 s of downloads and the detection. Today's standbys read these stripes 22 to 31 times. One standby per stripe would approach that limit, but gives a survivor up to nine of the region's shards instead of five, also when they are cached. It is not built. Only copies that precede the loss meet the goal, and in a burst they cost a third more traffic.

## At full size

In [the second national run](time-of-a-national-round.md), which had all of these changes, the median server ended its shards 3 s after the close. The last one needed 6 s in the best round, and 17 s where a withdrawn verdict had returned its shards.
