# What a waiting site costs

## Problem

A prototype showed that waiting sites cost more than their bytes. With bodies of 0.2 MB, a site cost
516 ms of CPU time in a round, 284 of them in etcd, and it caused 40 linearizable reads. A site polled
two nodes every 20 s, and each poll made three reads: for a receipt lookup, at its start and at its
timeout. Each read is a message to every voter, and costs nine members about 4.5 ms.

The prototype reached 4 reads, partly by answering from the mirror, which delayed a revocation by 5 s.

## Changes

1. **A poll shares a read.** P4 and revocation need one read that began after the request arrived.
   A node makes one every 15 s anyway, so a poll of 20 s needs none of its own. The token is checked
   again before the answer, which also ends the answer to a token that was revoked meanwhile. A node
   whose last read failed still reads first, and so refuses the poll at once.
2. **The answer has the round's state,** so the SDK looks up no receipt.
3. **Three requests fewer.** `GET /v1/site` also has the current proxy set and the latest signature,
   and the first poll goes to a second node only after 0.5 s.

## Results

`python benchmarks/idle.py --waiting --seconds 20`, with 9 nodes and 600 sites on a quiet 32-core
machine, commit f9fb1f6 against 38ce06f, three alternating runs. The earlier SDK polls as 0.2.0 does,
so its row is the gain of change 1, and the last row adds change 2.

| Core-s an hour | Before | After |
|---|---|---|
| No site waits | 1,339, 1,137, 1,100 | 1,141, 1,029, 1,118 |
| All wait, with the earlier SDK | 7,023, 6,282, 6,374 | 3,332, 3,112, 3,262 |
| All wait, with each commit's SDK | 6,968, 6,318, 6,273 | 1,599, 1,472, 1,559 |

Ten minutes of waiting cost 600 sites about 75 core-s instead of 865. None of that is etcd's now.

Two rounds of 600 SDK sites, with 20,000 images and arrivals over 200 s, ran once on 2249c7a and on
4ee58ca, side by side on a loaded machine. The reads for each site and round fell from 41 to 5.7, and
etcd's CPU time from 197 and 220 to 95 and 97 core-s. The 5.7 include the nodes' own reads and one
request that only the benchmark makes. What remains is one read for each of the site's requests.

Change 3 was not timed by itself; it saves three reads of about 4.5 ms for each site and round. Commits
38ce06f and 4ee58ca also had the longer commit interval of the table below, so etcd's time in a round
is somewhat higher today. The waiting figures have no writes.

## Not done

| Idea | Why not |
|---|---|
| Answer from the mirror, or hold a lease | A revocation would lag, or depend on clocks |
| Polls of 55 s on the second node | By calculation a third of the remaining 75 core-s. Proxies that drop an idle connection after 30 s would remove the poll that covers a silent node |
| A database commit each second, not ten | A write cost nine members 9 ms instead of 17 to 21, in two noisy runs. Built and withdrawn: over 500 fast rounds the database grew to 11.5 MB instead of 8.3, beyond the test's bound |
| `GOMAXPROCS=1` | 167 and 171 against 183 and 212 ms/s for nine idle members, about 7 core-s a round. Its effect on the leader in a burst was not measured |
| Heartbeats every 200 ms | 168 against 183 ms/s for nine idle members, in one noisy run. Half as many election timeouts make split votes likelier |
| `GOGC=200` | No gain, and 94 instead of 65 MiB for each member |
| Fewer statuses, slower loops | Each is under a fifth of the main process's samples in a round of small uploads. Statuses are the failure detector, and the prototype's slower loops were within its noise |
| Fewer voters than nodes | It would remove most of etcd's idle cost, which is now its largest part, but it changes every rule of recovery |
