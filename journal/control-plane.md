# Events instead of polling, and a faster failover

## Problem

Nine idle nodes used most of a core, and a destroyed coordinator cost seconds before any work
restarted. Each node ran about 20 polling loops, asked each peer for its status four times a second,
and rescanned all sites or uploads on each change of the mirror.

## Results

Commit c55edf9 against the changes below, alternating, on a quiet 32-core machine. Nine nodes and
600 sites. The round is a first one, of 100,000 images, with the SDK and arrivals over 30 s.

| | Before | After | Goal |
|---|---|---|---|
| Idle, core-s an hour (`benchmarks/idle.py`) | 2,091, 2,107, 2,130 | 995, 1,018, 985 | 600 |
| Of which the nodes | 1,153, 1,199, 1,218 | 220, 220, 217 | |
| Of which etcd | 938, 908, 912 | 775, 798, 768 | |
| Round, core-s | 210, 196, 190 | 169, 169, 166 | |
| Of which etcd | 78, 86, 85 | 78, 76, 76 | |

On the loaded development machine, where a core-second buys less, idle fell from 3,371 and 3,800 to
1,423 and 1,587. The full-size realistic round and 5,000 sites were not measured here.

`python -m benchmarks.failover` times the close and the publication of a small round, whose
coordinator and etcd leader vanishes at the close. Five nodes, 15 failovers each, side by side on
the loaded machine:

| Seconds | Least | Median | Most |
|---|---|---|---|
| Before | 2.37 | 2.54 | 9.75 |
| After | 1.33 | 1.76 | 2.77 |

etcd's election takes 1 to 2 s of that. A full-size round adds the recomputation of the lost shards.

## The changes

Most landed together, so their gains were not measured one by one. The exceptions are marked.

| Change | Reason |
|---|---|
| Loops and long polls wait for the tables that they read | An upload's commit no longer wakes the steps of publication |
| Immutable snapshots cache what is derived from a table | The test for a due close read every site and upload on each change; it now compares counts |
| One status exchange per pair, at an interval that follows the round, and at once after a change | 64 requests and answers a second per node became 4 when idle |
| `gc.freeze()` after the imports | The periodic collection no longer visits the modules' objects |
| Leader probes every 1.5 s, quorum checks every 15 s, disk probes every 2 s | They are etcd's part of the idle gain. A slow disk is noticed up to 1.5 s later |
| An upload's transactions start from the mirror, if a read confirmed it in the last second | Two quorum rounds fewer. The age limit answers the earlier objection that a node without a quorum would say "unknown" instead of "not saved" |
| A chunk reuses a read of the last second | Alone: no measurable gain (95 and 130 core-s with it, 89 and 133 without), with small bodies. It is kept for slow links, whose bodies have more chunks |
| A lost machine is found by `tcpi_retransmits` | Shortening the 2 s timeout would suspect a saturated node; its kernel still acknowledges. `TCP_USER_TIMEOUT` does not adapt to the round trip, and also fires on a full window |
| A request ends when a later term has a leader | A follower never forwards a write again, so it waited for its 2 s timeout |
| Reads use the log for 8 s after a failed one | Alone: before it, one of five failovers took 8.3 s; after it, none of 15 took over 2.8 s |

**The 8 s failover** was a surprise, and the old code had it too. The node's log showed a live
leader and reads that timed out for 7 s, which is etcd's own request timeout. Our reading: a new
leader drops a ReadIndex request that precedes its first commit, and the member's single read loop
waits for that answer. We did not trace it inside etcd. A write does not pass through that loop.

## Why idle misses its goal

etcd alone is above it. In a CPU profile of an idle member, 13 of 25 samples were TLS handshakes.
They fit etcd's probes of its peers, which open a connection each and have no option. Their number
grows with the square of the voter count, so fewer voters than nodes is the remedy.

Tried: `GOMAXPROCS=1`, heartbeats every 200 ms and a backend commit each second together gave 877
against 1,044 for etcd, in one run each. Rejected: it still misses the goal, and it risks elections
on a busy node.

## Left

etcd is still 45% of that round. Each site request but a chunk makes a linearizable read, which is
a broadcast to all voters. A lease would remove it, but would make revocation and the latest version
depend on clocks.
