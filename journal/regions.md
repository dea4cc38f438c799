# Regions: nearest nodes, and a lost region

Sites sent 67% of their bytes to another region, and 4.2 bytes crossed regions per uploaded byte (prototype measurements at 5471d7c). [Slow nodes](slow-nodes.md) have their own entry. This one supersedes the successor by rotation of [the early rebuild](early-rebuild.md).

Unless noted, figures are single runs of `benchmarks/regions.py`: 6 nodes in three regions 70 ms apart, and 30 SDK sites with 1 MB each, on four cores of a shared machine. The testbed delays packets through a TUN device, because the test kernel lacks netem.

## Region labels

A node's region is part of its address in the node list. It does not raise the endpoint list's version, because that version is evidence of forks and a region is only a hint.

## Nearest nodes

The SDK times one TCP handshake per host, and takes the kernel's value on Linux. Through a proxy it times a second `/healthz`, which no test covers with delays. It needs no labels. Hosts within 25% and 15 ms of the best share the sites by token. All of the sites' bytes then stayed in their region, and the busiest node had 8 sites against a mean of 5.

- After a connection failure the SDK measures again, so it skips a dead region's other nodes.
- A partitioned region still completes handshakes. The SDK leaves it after two refusals, instead of trying all of its nodes.
- Sites return after 60 s. Without that, they gathered on the last node that had not failed.
- **A site's second long poll goes to another region.** I had missed that nearest nodes put both polls into one. With a region lost at the close, the teacher was published after 2 s, but those sites waited out their polls: 25.5 s after a kill and 21.9 s after a partition. With this change alone: 6.7 and 5.1 s.

## Sites left nodes that were only busy

In a national burst on separate machines, 3,469 of 6,000 uploads failed over although no node died. Sites counted 4,110 timeouts and 3,946 `not_durable` answers. A progress probe had 6 s, and needs the node's saturated main process. The peers find a dead or paused gateway within seconds anyway, and the SDK already asks one of them. So the probe now has 30 s while that peer knows the upload and the gateway accepts connections, and the questions to the peer back off. The cost is 30 s instead of 6 s at a proxy that accepts connections and forwards nothing. The gain was not measured by itself.

## Standbys in another region

Calculated for 27 nodes, k = 13, 90 GB of votes, 172 shards and 200 MB/s per node, with a region lost at the close:

| Option | Transfer after the close | Fragment and standby bytes across regions, per uploaded byte |
|---|---|---|
| Successors by rotation over the live nodes, as before | 390 GB, 108 s | 1.4 + 0.7 |
| Standby in the owner's region, and one decode per stripe | 83 GB, 23 to 31 s | 1.4 |
| **Standby in another region** | None | 1.4 + 1.0 |
| The same, sent by the gateway | None | 1.4 + 0.7; changes the upload path, and is not built |

The rotation had two defects. Its assignment changed with the set of absent nodes, so nine absent nodes made the standbys' caches useless. And each owner began at the lowest index, so nodes 0 to 6 were the standbys of all shards.

I chose the teacher wait over the goal of 2.2 bytes, **which is missed**. Measured with all traffic, teachers and packet headers included, in three rounds each:

| Cluster | With standbys | Without (`--cache-mib 0`) |
|---|---|---|
| 6 nodes, 30 sites, 1 MB | 3.24 to 3.42 | Not measured |
| 9 nodes, 9 sites, 10 MB | 3.09 to 3.52 | 2.22 to 2.27 |

The sample, which every holder gets, and the teacher are large parts at these sizes.

## A lost region

Every site kept its round, and every teacher was right. The lost region has the coordinator.

| Seconds | Slowest receipt | Slowest teacher wait | The same two in the round of its return |
|---|---|---|---|
| Healthy, three rounds | 1.4 to 1.5 | 2.4 to 2.5 | |
| Killed at the peak | 6.1 | 2.7 | 2.8, 3.1 |
| Killed at the close | 1.9 | 6.7 | 3.0, 3.2 |
| Partitioned at the peak | 13.3 | 3.1 | 2.6, 3.3 |
| Partitioned at the close | 1.7 | 5.1 | 2.6, 3.0 |

A cut-off node holds a request until its read of etcd fails, which is the likely cause of the 13.3 s. Standbys pause while uploads wait, so a region that is lost in a burst still leaves slices to decode. Blob repair runs four fetches at once; that gain is unmeasured.
