# Changing the nodes of a running cluster

## Problem

A new or moved node needed a new cluster and new credentials files. The data path was ready, since a
round embeds its [membership](membership.md). The hard part is the [restart rules](restart-rules.md):
a recovery starts a bare quorum of the voters, so it must know them while etcd is down, and a node
with an old or empty disk also has an old node list.

## Options

| Question | Option | Result |
|---|---|---|
| How does a recovery know the voters? | Parse the configuration changes in etcd's log | A snapshot hides them, and an unsynced commit index leaves open which are applied |
| | Ask a started member | It answers nothing without a quorum, and starting it is the decision to be made |
| | A list on each disk, with one node marked as pending before etcd is asked | Chosen. The list cannot say whether the request took effect, so the plan must suit both outcomes |
| Which members start while a node is pending? | A bare quorum of the larger set | Loses a commit if the smaller set is in force. Kept as a seeded defect |
| | A bare quorum of the smaller set | Elects nobody if the larger set is in force. Kept as a seeded defect |
| | The latter, plus the pending node, or the next log if that node has none | Chosen. A pending node without a log is one of the f faults, so the two highest logs are complete |
| How is a voter added? | A second protocol | Would have to exclude replacements anyway |
| | As the replacement of a member that never existed, under the same record | Chosen |
| Node IDs | A map from ID to address | Not needed: IDs are dense and never reused, so removed nodes stay in the list, and `node.toml` keeps its format |
| Unfinished rounds | Rebalance their uploads | Up to 40 GB of traffic for data that lives an hour |
| | Wait for their publication | Chosen. A round without uploads may never close, so one without an attempt takes the new membership in a conditional transaction |
| Blobs | The coordinator polls the repair counts | A count says nothing about the epoch in which it was true |
| | Each member verifies all, and records that with its storage epoch | Chosen. Completion is then a pure transaction |
| Endpoints | Clients poll the list | One more request in every job, for a change once a year |
| | A response header with the list's version, sent only after a change | Chosen |

## What the paper design got wrong

1. **Outdated reads.** A step reads the record, the list and the members in turn. With an outdated
   list there may be no voter to remove, and the rule raised `StopIteration`, which would have ended
   the node. The request model found it in its first run.
2. **A removed member can be needed.** From 2 to 1 and from 4 to 3, the recovery counts on the pending
   node's vote. If that member has applied its own removal it exits, while the leader has forgotten the
   commit, because etcd does not sync its commit index. The recovery then never ended; the model missed
   it, since its members always vote. The highest log now takes the pending node's commit index.
   `test_recovery_learns_a_committed_removal_from_the_removed_member` hangs without that.
3. **A faulty disk does not stop counting when its node is removed.** The first fault model said so,
   and the search found two traces of 13 steps in which a removed member with a restored disk keeps
   running and later votes with a second faulty one. A node stops its member as soon as any peer tells
   it of its removal; until then its disk counts.
   A later search that did not count that disk found no loss from 4 to 3 or from 5 to 3 nodes, nor in a
   move of one of three nodes without recoveries. Why the traces are gone is unknown, so the limit stays.
   Real processes lost nothing either, in `faults/test_removed_node_disks.py`. Of four nodes, one ran on a
   snapshot through its own removal, a second holder of the last commits returned to a snapshot, and the
   only other holder was paused. The second one never started its member, since it had neither a barrier nor
   every voter's answer. The removed member exited once it reached a member that knew of its removal.
4. **A removed node could not redirect a site after a key rotation.** The site needed
   `/v1/signing-keys` to verify the list, and that needs a quorum. The list now includes the endorsed keys.
5. **Two seeded defects were not caught at first.** Skipping the
   sync of the list is harmless from 3 to 4 nodes, since the old plan still holds every commit; it loses
   one from 4 to 3. Each defect now runs on a change that passes without it.

One limit is inherent. If every node of an earlier list is back at that time, or a majority has lost
its disks and the rest missed the change, their state is one that the old cluster could have had, and
the old cluster had to recover from it. Only a newer node can tell them. So a recovery waits until its
node has run for a second, in which peers connect; that adds up to a second to a restart of all nodes.
The seeded defect `no_limit_on_earlier_lists` shows the loss.

## Model checking

Both searches call the real rules, and skip no state within the fault model of `docs/changes.md`. The
first also checks in every state that a recovery with all nodes elects a leader. Its first version kept
the set of nodes that had synced the list, and did not finish 3 to 5 nodes in 3 minutes; one flag and
sorted interchangeable nodes made that 160 s.

| Search | States |
|---|---|
| Changes with restarts: 1 to 3 nodes, and back | 732 and 543 |
| 3 to 4, and back | 1,395 and 2,205 |
| 3 to 4 to 3, removing an original node | 64,748 |
| 3 to 5, and back | 412,815 and 214,759 |
| Requests: a join beside a removal, or beside a replacement | 85,228 and 128,351 |
| A removal beside a replacement; two joins | 66,057 and 71,489 |

The two are joined by an invariant, not searched as one: the second shows that the list describes
etcd's voters, and the first assumes it. Clusters above 5 nodes run only in the tests with real nodes.

## Time

One run on loopback, at a load average of 70 on 32 cores, with two versions of 1,000,000 images by 20
findings (66 MB of blobs) and an empty open round:

| Step | Seconds |
|---|---|
| `node add` | 1.5 and 2.4 |
| From the start of two new nodes to the complete change from 3 to 5 | 5.1 |
| `node remove`, of a live node and of a dead one | 2.6 and 1.9 |

Separate machines, a long history and the effect on teacher wait were not measured.

## The rules for restarts

These extend the restart rules during and after a change. Each node keeps the newest node list that it
knows in `data/etcd/nodes.json`, and passes it to any peer with an older one.

| Rule | Why |
|---|---|
| Voters change one at a time, and only after a quorum has synced a list that names the node as `promoting` or `demoting` | A recovery hears from every voter, so it finds that list |
| A recovery goes ahead only if every voter confirms the same list, and not in a node's first second | An old disk has an old list, and newer nodes must be able to correct it |
| During a change, a bare quorum of the other voters starts, and the changing node adds a vote if the larger quorum needs one | It is unknown whether etcd has applied the change |
| The highest log then takes the changing node's commit index | A member that has applied its own removal no longer votes, and the others may have forgotten that commit |
| A member whose log lacks a completed change is replaced, not restarted | A few such members could be a quorum of their old voters |

| State | The node | Next state once |
|---|---|---|
| `joining` | Is registered | It runs, and has copied etcd's data as a learner |
| `promoting` | May be an etcd voter | etcd has promoted it. If it dies first, it is `joining` again |
| `active` | Votes, serves, and is in the next round's membership | An operator removes it |
| `draining` | Votes and serves, but gets no later round's uploads | The change is complete |
| `drained` | Is no longer needed | A quorum of the others serves |
| `demoting` | May still be a voter | etcd has removed it |
| `removed` | Serves nothing | |
