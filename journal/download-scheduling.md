# Sharing the links between downloads

## Problem

After a national publication, 99% of the sites held a patch of 6.6 MB after 9 to 11 s, although the slowest links need 5.3 s. The
servers sent 1.25 to 1.31 times the needed bytes, and answered 3,118 separate requests for the patch.

**Most of the extra bytes are the workload's.** Its 120 busy sites download ten times, which is 1,080 requests and 1.18 times the
bytes. In the testbed below, the old code sent 1.005 to 1.016 times the bytes. So duplicates cost little traffic, but much time.

A national run without the changes of this page showed where. The figures are of its round 3, in seconds from the publication.

| Observation | Reading |
|---|---|
| Servers sent up to 900 MB/s, and most of their bytes within 3 s. Half of the sites had ended after 2.8 s | The links' capacity was not the limit on those machines |
| The last sites ended in two groups, near 7.5 s and near 9.2 s | 5.3 s on a slow link, after one or two timeouts of 2 s |
| 746 timeouts, and 1,095 requests beyond the busy sites'. With a patch of 2.9 MB, 44 and 187 | Both come from the congestion |
| A peer was unreachable by `retransmission timeouts` | The network dropped packets |
| Many nodes of two regions were nearly idle from 1 to 4 s, and then sent about 300 MB each | Their requests probably waited for quorum reads, until the third region's links drained. No log confirms it |

## Changes

1. **Equal send windows** (`server/http/frontend/send_window.py`). While a worker has eight large downloads, each may have 128 KiB
   in flight beyond its path's bandwidth-delay product. A node's queue is then at most about 30 MB, and every download has the same part of it.
   A download whose round trip shows no queue [has no limit](bugs/send-windows-cap-idle-link.md).
2. **A node that is behind moves downloads** (`server/download_balancer.py`). Twice a second, a worker calculates when its median download will end. If
   the region's other nodes end over a second earlier, it closes some connections, and the SDK continues with a range on its next node.
   Only a client that asks for it is moved, and only once. A node without a backlog calls no peer.
   Downloads that wait for their readers [do not count](bugs/stalled-downloads-move-others.md).
3. **Polls need no quorum read after the publication.** A poll needs a read that began after its arrival, and a worker's polls reach the node as one
   batch. So one recent poll made all of them wait for a read, while other regions' downloads filled the link of etcd's leader. The site's second poll then won, and its request
   for the patch needed another read. Now a node reads ahead while a round is closed, and polls that still need a read form their own batch. This was found by reading the code, and
   is counted in a test, but not timed: the testbed's nodes have no delay between them.

## Results

`experiments/saturated_downloads.py` runs real nodes with one worker each, behind token buckets in a router, and sites with the national links and the SDK's code. Packets
have 60 kB, as in the national tunnel. Each cell is the 99th percentile of one run, in seconds from the publication, for a first
download of 9.9 MB (limit 7.9) and for a patch of 6.4 MB (limit 5.1). All ran on three cores of a shared machine.

With one slow node (`--sites 60 --node-mbits 90 260 260`), in alternating runs. A test suite used the same cores, which were mostly under 25% idle.

| Variant | First download | Patch | Timeouts, both files |
|---|---|---|---|
| Neither change | 15.3, 33.6, 32.3 | 8.6, 9.2, 8.2 | 21, 0, 6 |
| Windows alone | 19.5, 19.5, 19.4 | 12.1, 11.9, 12.3 | 0, 0, 0 |
| Moves alone | 12.6, 12.8, 11.8 | 9.0, 7.2, 8.0 | 5, 18, 0 |
| **Both** | 11.9, 10.9, 10.0 | 8.5, 7.2, 6.8 | 0, 0, 0 |

The other cases have 150 sites on five nodes, with a quarter or more of the CPU time idle. **They are one or two runs each,** and a run can have several patches.

| Case | Before: first download; patch | After |
|---|---|---|
| Equal links of 320 Mbit/s | 9.4, 10.9; 7.2, 6.7, 6.7, 6.9 | 8.8, 8.7; 6.6, 6.9, 6.7, 7.1, 7.3, with the testbed error below: one node had no sites |
| One link of 130 Mbit/s, four of 360 | 21.7, 15.2; 7.5, 8.4, 13.1 | 10.1; 6.3, 6.2 |
| A queue of 60 ms instead of 500 | 14.1; 8.6 | 10.5; 6.2 |
| Sites' links in routers, packets of 1,500 bytes, CUBIC, every second site 70 ms away | 14.3; 11.7 | 11.0; 7.5 |

The testbed error may also have affected the first two rows' earlier patches. In [a national run](time-of-a-national-round.md), the changes together took the time from the publication to the 99th percentile from 10.5 s to 6.5 to 7.8 s.

**Costs.** The sites' reads are smaller, so their CPU time for a patch rose from about 3.0 to 3.9 core-s for 150 sites, and the workers' from 2.4 to 2.9. The median site ends
0.5 to 0.8 s later, because fast sites no longer run ahead. Behind a deep queue, the nodes sent 1.03 times the bytes instead of 1.01. We suspect spurious
retransmissions when the round trip first rises, and did not check.

## Designs that lost

| Design | Why |
|---|---|
| Slow links first, or a bounded number of fast transfers | Not built. A node cannot see a link's rate before the receiver's buffer of megabytes is full, a slot needs a timeout for stalled readers, and that timeout caps distant ones. All sites need the same bytes, so equal shares already end as early as any order |
| Equal windows alone | **It made a slow node worse.** Timeouts had moved some of that node's sites by accident, and the windows removed the timeouts |
| A window of 64 KiB | 11.9 and 8.6 s against 10.2 and 7.5, in one run each on overloaded cores. It is a single segment |
| Pacing at 85% of the peak rate after losses (`experiments/download-pacing.patch`) | Behind a queue of 25 ms: 11.5, 6.6 and 7.5 s against 10.7, 7.0 and 7.3, in one run each on overloaded cores. Neither had a timeout, so the run could show no gain. It is the next thing to try if a national run still has timeouts |
| Ending a moved response after the current write | The node's buffers took over a second to drain, so it moved three times in a row, and nearly everything: 7.7 to 7.9 s against 6.2 and 6.3. Those runs also had the testbed error below |
| Ranges from two nodes at once | Not built. By calculation, it needs about 27,000 more requests, each with a quorum read, also when no node is slow |
| A site compares the nodes' round trips, and moves by itself | Not built. It would see a queue, but neither losses nor a lack of CPU time |

## Wrong guesses

- **Two polls both carry the patch.** Only one ever asks for it.
- **The first runs with windows took 13 s, and we blamed the windows.** The testbed's sites shared one measurement of the distances. On a busy machine
  it ranked some nodes as distant, which then got no sites in later rounds. The testbed now fixes the distances. The round benchmark's sites share theirs in the same way.

## What remains

- With packets of 60 kB, a window cannot be smaller than two of them. Behind a queue of 60 ms, 19 and 8 of 150 sites still had a timeout, against 46 and 37.
- A first download waits about 1 s for its encoding, because its length precedes its first byte.
- The round benchmark adds the whole verification, 0.4 s, to each wait. The SDK decodes and hashes during the download.
- The patch is within 4% of its [entropy](patch-coding.md), so the limit itself stays.
