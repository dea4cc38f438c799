# Continuing an upload after a failover

## Problem

One worker writes an attempt, so a request that arrives anywhere else is relayed to it. [That was slow](bugs/failed-over-upload-is-relayed-slowly.md), and the SDK chose it after any failure. In a national round, 6,000 sites also sent 106,000 progress probes for 68,000 chunks, each through the main process of a node that was already late.

## Options

| Option | Verdict |
|---|---|
| Remove the relay, and start a new attempt from the stored stripes | Rejected on paper. Behind a load balancer, every request may reach another node, so the upload would never end. Even at the gateway, 7 of 8 new connections reach another worker |
| Several relayed calls in flight | Not built. They need an order across two process channels and a peer connection, and a rule for those behind a failed one |
| **One call in flight, and reading ahead meanwhile** | The order needs no mechanism. 4 MiB per call carry 480 Mbit/s at 70 ms, and a worker holds at most 16 MiB for all its relays |
| Retry the same endpoint first | Not built. It costs a second timeout if the node has gone silent |
| **Return once another node has reached the gateway** | It costs one query, and spares two main processes the bytes. After an outage, sites would otherwise end up at random nodes, and nearly every upload would be relayed |

## Results

Three nodes are 70 ms apart. A site sends 16 MB at 100 Mbit/s, starting 5 s before the deadline, and its connection is reset once. The machine was shared, and lost up to half of its CPU time to other tenants.

| Three alternating runs, which overlapped | Without the reset, s | With it, s | Requests | Saved in its round |
|---|---|---|---|---|
| Before | 3.4, 3.0, 3.5 | 16.1, 14.8, 15.2 | 14, 14, 16 | 0 of 3 |
| Reading ahead, without the return | 3.5, 3.6, 2.9 | 21.8, 7.9, 5.3 | 12, 5, 5 | 2 of 3 |
| **Both** | 3.0, 3.8, 2.2 | 4.0, 3.6, 3.2 | 4, 4, 4 | 3 of 3 |

The cause of the run of 21.8 s is not established. Its chunks did not grow, and the relay then reported a call's time only with the next call of the same request. It now also reports the last one, which a test shows, but which was not timed.

## Probes and chunks

- No probe is sent while the socket accepts bytes, or within 5 s of an answer that showed a busy node. The second rule delays the detection of a silent gateway from about 3 s to at most 8 s, which is within the time that the close waits for a failover.
- Chunks grew fourfold while they took under 0.5 s, so they stayed at 1 MiB at 10 Mbit/s, and beside a late node. They now grow until they take 2 s, which was already the most that a cut could lose.

| Per national round | Probes | Chunks |
|---|---|---|
| 0.5.0, one round | 106,000 | 68,000 |
| With the first rule, and the pause after a probe; five rounds on other machines | 51,000 to 73,000 | 51,000 to 64,000 |

The remaining probes were those of uploads that waited for their turn, which [now queue before their attempt](upload-admission.md). That, the larger chunks and the pause after a delayed chunk came after this run.

## The failures of a round without a fault

The first three of those rounds had no failed node, and the causes are inferred from the nodes' logs.

| Failure | Per round | Cause |
|---|---|---|
| `timeout` | 44 to 1,469 | They follow the size of the teacher file, with 44 for 2.9 MB and 1,469 for 22 MB, so most are probably those of downloads. The benchmark counts both together |
| `unavailable` | 245 to 856 | A node that loses 40% to 65% of its CPU time to other tenants gets no linearizable read within 5 s. Its uploads then fail over |
| `not_durable` | 18 to 242 | Such a node takes two healthy holders for unreachable, which fails all of its uploads. 235 to 281 uploads per round began again, in round 3 about as many as three such gateways lacked |

The benchmark does not count a failed return to the gateway, so the last row is a lower bound.

**Wrong guess: the main process of a healthy node is overloaded.** With 5,000 small uploads on three nodes it used a quarter of a core, and its profile was flat. Only one part grew with the burst: the attempt budget read all live attempts ten times a second. With 6,000 of them, a pass took 14.9, 15.5 and 17.5 ms, and now takes 0.16, 0.16 and 0.19 ms. It had 7% of the main process's samples in a national round.

## What remains

A commit that cannot reach the quorum ends its attempt, although the body is durable. The site then starts a new one, which adopts all stripes. After a restart of etcd in a national burst, 111 uploads began again within 5 s.
