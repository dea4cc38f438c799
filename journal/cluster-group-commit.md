# One etcd request for an interval's transactions

## The problem

On 27 nodes, etcd took 182 ms and the node processes 141 ms of an upload's 638 ms of CPU. A node batched only its own transactions, so 270 uploads needed 470 etcd requests. Each costs every member a sync and every node a watch event. A linearizable read costs the leader a message to every voter, so nodes paused 0.4 s between reads during a burst ([burst.md](burst.md)).

## Options

| Option | Result |
|---|---|
| One fixed committer (prototype, 27 nodes, 10 MB, one run) | 35 requests instead of 470; etcd 121 ms instead of 182 |
| Trust the committer's reply | Rejected unmeasured: after a rollback, its revision could be of another history |
| Find the outcome in the node's own mirror, by a random transaction ID | Chosen. The stored conditions gain about 20 bytes per transaction |
| Share the committer's ReadIndex | Rejected unmeasured, because it also trusts a reply |
| Read by an empty transaction in the next request | Chosen, and the pause is deleted |
| Always forward | Rejected unmeasured: a lone upload would depend on one more process, and every read would cost a sync |

Nodes forward while their mirror shows 10 small transactions per second. The committer is the node of etcd's leader, so forwarding replaces etcd's own hop to the leader. It refuses a sender that follows another leader, term or cluster ID. After a failed call, or 1.5 s without a reply, the outcome is unknown: the node decides again, and uses its own member for 3 s.

The interval is 4 ms per node, and at least 20 ms. That is calculated, not tuned: the prototype implies 38 ms of etcd's CPU per request on 27 nodes, so about nine requests per second take a third of a core.

A commit had one condition per holder's storage epoch. It now has one, on a record that every increment writes. Its gain was not measured by itself.

## Measurements

`benchmarks/round.py local --nodes 9 --sites 500 --images 2048 --findings 2 --body votes --rounds 1 --processes 1 --spread-seconds 15`, alternating, on four cores of a shared machine. An enrolment benchmark ran on the same cores, so they were overloaded and the latencies are mostly queueing.

| | Before (663f2c39) | After (2eefe68f) |
|---|---|---|
| etcd's CPU in the round, core-s | 30.6, 26.1, 33.9 | 16.1, 19.9, 13.3 |
| Server CPU per upload, ms | 143, 131, 134 | 110, 115, 102 |
| Median receipt latency, s | 6.2, 6.1, 5.4 | 0.7, 3.3, 1.7 |

Neither 27 nodes nor 70 ms between regions were measured.

## Model check

`tests/metadata/test_group_commit_model.py` runs the real store, committer and transactions in virtual time. Nodes disagree about the committer, and calls are cancelled, delayed and delivered twice. It found no violation, and it fails on each of eight seeded mistakes.

At first it missed a dropped condition on the storage epochs in 99 of 100 seeds, and making disk losses more frequent did not help. It now commits a close, a rotation or an increment on purpose while a receipt is being forwarded, and finds that mistake in 6 of the first 16 seeds.

It did not notice a batch in which one transaction reads a key that an earlier one writes, because the simulated protocol has no pair for which that breaks a promise. `test_store.py` tests that rule directly.

Reading the code found one gap. If a mirror was loaded again between a commit and the refusal of its duplicate, the node took the refusal for the outcome. No transport duplicates a call, but a load now makes all pending outcomes unknown.
