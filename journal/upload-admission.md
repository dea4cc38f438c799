# Admitting a burst by its bytes

## Problem

A node admitted 64 uploads per worker, so all 222 of a national burst began at once. Each then had its gateway and its holders for good, although a node shows that it is slow only seconds into the burst.

Five national rounds on 27 machines, before this change, had half of their receipts after 41 to 44 s, and the last after 72 to 91 s. Healthy nodes sent about 220 MB/s at 50% to 70% of their CPU time, and the cluster saved about 130 uploads per second, which would end the burst after 50 s. The rest was the tail:

- Nodes that lost 35% to 55% of their CPU time to other tenants sent 5 to 130 MB/s. One saved most of its 155 uploads after the others had finished.
- A region with two slow nodes gave each of its others up to 400 uploads, and ended up to 20 s after the other regions.

## Design

1. **A resumable upload counts by its MiB, up to 16.** A node of 8 cores thus begins with 36 national uploads, and the others wait in its queue, without an attempt. A `PUT` counts as before, because a proxy may drop a request that is held.
2. **The limit grows by what the node has saved in the last 12 s.** A slow node so takes little. When the last site is admitted, about 12 s of work remain, which a site with 10 Mbit/s needs anyway.
3. **A node advises a queued site to leave** if its wait exceeds 1.25 times the median of the fit nodes' queues, or if the node is unfit. The SDK moves at most three times, and the second time to another region. A site with one endpoint, or an older SDK, stays and keeps its position.
4. **The deadline waits for a site that was advised to leave,** until any node has its receipt, for about a minute beyond the others' queues. Its wait would otherwise begin again at the new node.

[Moving uploads](upload-path.md#unequal-machines) was tried before, and removed. It wasted a batch per move, and a queued upload has none.

## Results

`experiments/paced_burst.py` sends 140 uploads of 15 MB over the national mix of links to five nodes, whose byte workers have a CPU quota. The machine was shared, and at times lost over a third of its CPU time to other tenants, so only the pairs compare. Each pair is two consecutive runs. No node had the verdict of a slow CPU, so the slow one stayed a holder.

| Quota, cores | Before: half, 90%, last receipt, s | After | The last node's uploads |
|---|---|---|---|
| 0.3, and a third for the last node | 14, 44, 62 | 17, 33, **42** | 28, then 9 |
| 0.5, and a third | 21, 45, 63 | 18, 33, **44** | 28, then 11 |
| 0.3, and a third | 30, 67, 110 | 25, 44, **57** | 28, then 10 |
| 0.15 for all | 27, 41, 50 | 27, 39, 45 | 28, then 30 |

In the second and third pairs, the versions differ only in the uploads' weight. Probes fell there from 342 and 646 to 195 and 263, for 508 to 659 chunks. `POST` requests rose from one per site to three or four. The last pair also has the larger chunks. One more pair was stopped after 88 s per run, on an overloaded machine. Moves between regions have only a test, and nothing here has run at full size.

**Wrong guess: the workers' count of waiting uploads shows a backlog.** A worker that is short of CPU time leaves the uploads in their sockets. With that count, the slow node admitted 21 of its 28 uploads within 3 s, and one burst took 53 s against 44 s without a queue. The count's recent peak did not help (23 of 28). All attempts now count while a worker answers its polls late.

## Options that were not built

| Option | Why not |
|---|---|
| Restarting admitted uploads away from an unfit node | They would lose their claim on the deadline. A node with 53% steal time sent 214 MB/s once the others' fragments had stopped, which clears 36 uploads in under 10 s |
| Refusing with 503 instead of advising | A site may reach no other node |
| Admitting slow links first | A node learns a link's rate only from the upload |

## What stands between this and the limit

- **The slowest remaining holders.** An attempt can drop one holder, and every omitted one enlarges the stripes. The national rounds had up to five slow machines at a time.
- **The sample** goes to every holder, and is about a fifth of the bytes between nodes.
- **The CPU time per byte is flat.** On 15 local nodes, the largest parts of a worker's samples were the event loop with its socket calls (21%), writing the logs (17%), and sending frames (10%). No step of the encoding had over 3%, so nothing was changed there.

## At full size

[The second national run](time-of-a-national-round.md) had these changes. Its bursts took 98 to 107 s against 117 to 158 s for 9c76ab69 on the same machines, so the goal of 70 s is missed.
