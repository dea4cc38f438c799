# How the client notices a failed node

## Problem

Teacher wait counts a node that dies at the close. A killed process resets its connections, but a paused or disconnected one just goes silent, and silence is normal in two places: a long poll has nothing to say until the teacher exists, and a node under a burst stops reading an upload for many seconds. One timeout cannot serve both: a short one turns a burst into a retry storm, and a long one adds itself to teacher wait.

## Waiting for the teacher

| Option | Delay from a silent node | Idle requests per second, 600 sites |
|---|---|---|
| One 20 s long poll | up to 24 s (calculated) | 30 |
| One 2 s long poll | up to 4 s (calculated) | 300, each a linearizable read |
| One long poll, and a liveness probe every 2 s | up to 4 s (calculated) | 330 |
| **Two 20 s long polls, on different nodes** | 0.25 s (measured) | 120, including the check for an abandoned round |

Only the last was built. It needs no failure detector: the first answer wins, and it comes over an open connection that the download then uses. Its flaw is that the node that learns of a version first would win both of its polls and serve twice its share. So the client gives its own node 0.25 s to answer too. Measured on three local nodes with a 2,000-image teacher, from publication to a verified teacher, alternating: 0.051, 0.045 and 0.038 s healthy; 0.307, 0.287 and 0.282 s with the site's own node paused just before the close. Two silent nodes can still cost one poll, for the sites that poll exactly those.

A first draft treated every failed poll as a reason for exponential backoff. Behind a proxy that drops idle connections every poll fails, which would have left gaps of up to 5 s. A poll that lasted a second now restarts at once.

## Other requests

A pending request runs in a thread while the caller probes `/healthz` every 2 s. A busy node answers the probe and keeps the request; a silent one loses it after 4 s, or 8 s during an upload. Downloads use a plain 2 s read timeout, because they resume anywhere at no cost. Both limits grow by half after each timeout, so that a saturated 4 Mbit/s uplink still gets through.

The probe timeout was 2 s for uploads too, and that was too short: in a burst a saturated node misses it, its sites fail over, and the repeated work slows the other nodes. Alternating runs of `benchmarks/round.py local --sites 600 --images 50000 --rounds 1`, on 32 cores with a load average of 110 to 130 from other work:

| Probe timeout during an upload | False timeouts | Burst time, s | Server CPU, core-s |
|---|---|---|---|
| 2 s | 1,462, 300, 1,240 | 23.1, 19.0, 25.2 | 83, 69, 90 |
| **6 s** | 0, 13, 0 | 13.6, 16.7, 14.8 | 53, 60, 57 |

The cost is 4 s more for the uploads of a node that really goes silent. The load generator resends a whole body after a timeout, where the SDK resumes, so the SDK's gain is probably smaller.

Each site's file names a preferred node, its index modulo the node count. The other nodes follow in an order that depends on the token, so a dead node's sites spread over all survivors instead of moving to its neighbour.

## Exact outcomes

"Not saved" is only true if no request can still commit. The client therefore syncs the round number to its state directory before it sends the last chunk, and clears it only for a definite refusal, or a final "no receipt". Any failure before that chunk is "not saved"; any silence after it is "unknown", also in the next run. Records are keyed by the body's digest, so a job that moves on to new predictions does not lose the key of the old ones.

Chunks start at 1 MiB, nginx's default body limit, and grow fourfold while they take under 0.5 s. One request for the whole body would be refused by such a proxy, or buffered and lost whole at a cut.
