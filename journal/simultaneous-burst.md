# False verdicts in a simultaneous burst

## Problem

In [run 2](national-run.md), nodes took each other for unreachable 75 times within 10 s of a simultaneous start, and over half of the uploads began again. The log named no reason; now it does. **The causes below are those of a local reproduction, and may not be the only ones on separate machines.**

The tunnel's packets have 60 kB, so the initial windows of 216 fragment connections hold 130 MB. By calculation, that is 2 s of a 60 MB/s link, which equals the status timeout. `experiments/simultaneous_burst.py` has the same packet size and a similar rate per connection. It sends 105 uploads of 8 MB to nine nodes, two of which have a downlink of 56 Mbit/s behind a queue of 3 s. With `--stall --mbit 160 --queue 1s`, their main processes stop for 4 s instead.

## Changes

The node asks its byte workers for the kernel's state of their fragment connections, and only when a verdict is due.

1. **Congestion is no failure.** Retransmission timeouts do not count if any connection got an ACK in the last 0.5 s. A status timeout does not count if the request is still unacknowledged and any connection got an ACK in the last second, for up to 10 s. A partitioned node sends no ACK, and a paused node's kernel acknowledges the request, so neither is excused.
2. **A holder outlasts its status timeout.** The node is dropped as before, and new uploads avoid it. But the workers keep their connections while any of them has had a reply in the last 2 s. Frames are cut at 1 MiB instead of 4, because a 4 MiB frame of a backlog takes 15 s at that rate per connection.
3. **A stall is no slow link.** A loaded link is exempt from [that rule](slow-nodes.md), but its rate needs two samples. After a stall of 2 s, the first delayed measurement counted as confirmed at a rate of zero. This was found by reading, after one run logged `slow link`. A test shows it, but its gain was not measured.

## Results

Each figure is one run, on 16 cores of a machine with a load average of 130 to 230. The versions alternated, or ran side by side.

| Of 105 uploads | Before | Change 1 | Changes 1 and 2 |
|---|---|---|---|
| Congested: `not_durable` | 41, 42, 0, 50, 34 | 0, 0 | 0, 0, 0 |
| Verdicts | 22, 16, 20, 26, 21 | 2, 4 | 14, 13, 8 |
| Burst, s | 15.3, 14.1, 31.7, 13.2, 15.8 | 22.1, 18.6 | 21.9, 18.8, 18.4 |
| Stalled: `not_durable` | 19, 33, 50, 37 | 51, 37 | 3, 0, 0 |
| Burst, s | 26.0, 11.5, 9.7, 9.2 | 9.1, 11.1 | 23.8, 7.2, 8.4 |
| Congested nodes are gateways too: `not_durable`; verdicts | 61; 28 | | 6; 8 |
| A paused node is dropped after, s | 2.8 to 3.2 | | 2.0 to 2.2 |
| A partitioned node, s | 1.4 to 1.9 | | 0.9 to 1.1 |

- **The congested burst became slower.** A repeated upload omits the unreachable holders, and here only their links limit the burst. Now they receive all their fragments. The retries cost CPU time and disk writes in the national run, which this experiment does not measure.
- The run without retries before the change found both links slow, and dropped those nodes.
- Four runs after the change had 8 to 35 retries for `unavailable` or `outcome_unknown`, and one before it had 13. The overloaded machine is the likely cause; it was not established.
- The last two rows include the time to inject the fault, which varies by a second or more here. They show no slower detection, and no gain.
- I expected retransmission timeouts to dominate. Nearly all verdicts were status timeouts, and a queue of 200 ms that drops packets caused none.

## What remains

A node that sends a peer no fragments has no evidence. In the two runs whose logs I read, nearly all remaining verdicts were those of the congested nodes, which were no gateways. A first version, with frames of 4 MiB, still had 11 retries in one stalled run, for a reason that I did not find.

## Options that were not built

| Option | Why not |
|---|---|
| Resending frames during a grace period | A lost region's uploads would wait for that period before they start again |
| Evidence per connection, inside each worker | A connection gets about five packets per second at the national rate, so gaps of a second are normal |
| Any reply excuses a status timeout | A hung main process would stay reachable for as long as uploads flow |
| Any unacknowledged segment means congestion | That was the first version. Another call in flight to a paused node would have excused it, so the request's own bytes now decide |
| Evidence from incoming fragments | An accepted connection does not name its node, and nodes may share an address |
| A lower bound on the bytes in flight | It would limit every distant connection, and does nothing for a stalled process |

## Timeouts and stragglers in run 3

**The timeouts were mostly not those of uploads.** Round 1 had 4,849, and its 6,000 sites made 11,397 requests for the teacher. Without the busy sites' repetitions and all other failures, at least 3,918 timeouts were the 2 s read timeout of [a download](teacher-distribution.md). Across the load machines, the two counts have a correlation of 0.98. Only 5 uploads began again.

**The cause of the stragglers is not established.** In rounds 1 to 5, four of 30,000 uploads took 122, 127, 137 and 154 s, and all others at most 81 s. They had four different gateways, which logged them as saved when the sites got their receipts. The two of round 1 had links of 100 and 1,000 Mbit/s.

- The gap suggests the SDK's response timeout of 120 s. I guessed that one of the first three requests hung. But on each straggler's load machine, the counts of `GET /v1/site`, `GET /v1/rounds/current` and the upload's `POST` are equal, so none was repeated, and no second attempt began.
- That leaves the chunks and the progress query. The query after a failover has that timeout. A chunk is kept for up to 600 s while any byte moves, or while the node reports that it is busy.
- Neither side logs a slow request, so these cannot be told apart. The next run should record each request of an upload that takes over 90 s, with the progress that its probes saw.

## Enrolment

The guess was one transaction per site. Sites were already enrolled in batches of 50, but a batch takes two requests and about 1.5 s across regions. With 250 per batch, nine local nodes in three regions enrolled 111, 110 and 106 sites per second instead of 31, 29 and 34. The request that only fetches the challenge still takes over a third of that time.
