# Thousands of sites at one public port

## Problem

In prototype measurements of 5471d7c with 10,000 small sites on three nodes, a site sent 17 to 23
requests in a round, and 67% to 77% of them were polls and `/healthz` probes. Each ran through the
main process's router, and a publication woke one task for each poll. The event loop lagged by up to
5.3 s. A late answer made the SDK probe and fail over, so overload added load: with 20,000 sites,
41,090 `PUT` requests saved 10,389 uploads in 240 s.

## Changes

1. **Workers hold the polls** (`server/http/frontend/held_requests.py`). The handler answers a poll
   that is not due with a `Hold`, and keeps nothing. It sends each worker one message when the
   version changes, and the worker then repeats its polls. This supersedes the place of the wait in
   [cheap-waiting.md](cheap-waiting.md); its rule for sharing reads still holds.
2. **Equal requests are one call** (`shared_requests.py`). While a request is pending, a worker
   collects equal ones for 10 ms and forwards one head with all their tokens. That covers polls,
   probes, the current round and the latest teacher's files. The node checks and charges each token,
   and one that fails any check is forwarded alone, so errors still come from the ordinary path.
3. **Uploads queue before their attempt** (`server/http/upload_queue.py`). A node admits uploads
   while fewer than 64 per worker, and at least 128, wait for the cluster. An attempt counts for its
   first second, and later only while the cluster delays it, so slow senders block nobody. The SDK is
   told to return after 70% of its estimated wait and keeps its position. The oldest position's age
   extends the deadline.
4. **Three requests fewer.** `GET /v1/site` reports the signature of the site's last receipt, and
   whether its report has a problem. A receipt under a second old is not presented.

## Results

The machine was shared, and at times heavily loaded. `round.py local --sdk --images 4096` ran once
at each size, with three one-core nodes and one load process. Pairs are rounds 1 and 2. The sizes
differ and the second run had a profiler, so only the request counts are roughly comparable.

| | Before, 3,000 sites | After, 1,200 sites |
|---|---|---|
| Requests per site | 13.2, 12.0 | 10.5, 9.0 |
| Server CPU per upload, ms | 36, 45 | 33, 31 |
| Load generator's CPU per site until the publication, ms | 22, 22 | 12, 9 |

The load process limited the first run. **Nothing was measured at 6,000 sites or more, and the
queue's constants are reasoned, not tuned.** The generator spends 28% of its time in TLS handshakes,
so 10,000 sites at once need about 20 load processes before the nodes are the limit. It now starts a
site only when its process is idle, so that its own lag does not expire the SDK's timeouts.

Changes 1 and 2 together were timed on one node with four workers. 300 sites each sent three polls of
2 s at the same time. Two alternating runs finished within the time limit; the figures include the
node's idle work.

| CPU per poll, µs | 5471d7c | After |
|---|---|---|
| Main process | 644, 511 | 244, 167 |
| Byte workers | 400, 322 | 478, 367 |

## Review

A second reading found no way for a shared or held poll to return an older version, or to answer a token that was revoked before the poll arrived. It found two ways in which a queued site could lose its round:

- Its position expired 5 s after `Retry-After`, and the SDK adds up to 5 s of jitter to that.
- If its node died, its wait began again at another node, perhaps after the deadline. For 60 s after the loss of a node, a queued upload now counts as delayed for an unknown time.

## Options not built

| Idea | Why not |
|---|---|
| Push the tokens and the manifest to every worker | The main process would do no work per token, but the rules for stale nodes, forks, limits and round headers would exist twice |
| Answer `/healthz` in the worker alone | The SDK would wait 120 s at a node whose main process hangs |
| A fixed number of uploads in progress | Slow senders would hold every slot |
| Answer every queued client with 429 | Released SDKs and curl scripts give up after their retry period. They wait in the same queue instead |
| Send to the slowest links first | By calculation, 222 sites with 5 MB each need 5.6 s of a node's 200 MB/s. An equal share is 0.9 MB/s, below the slowest link's 1.25 MB/s, so no order ends sooner. Unequal TCP shares were not measured |

The workers' older queue for bodies is removed, because this one admits about as many uploads.
