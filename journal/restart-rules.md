# Restart rules for etcd members

## The problem

Raft assumes that a member never forgets what it acknowledged. Disks get erased and virtual
machines get restored from snapshots, and etcd does not notice in time. Prototype measurement, on
three members of etcd 3.4.16 and 3.4.23: 20 receipts were committed while one member was down; then
the leader was stopped and the other holder came back with an empty or an older directory. It voted
with the lagging member, and all 20 receipts were gone. An older copy starts exactly like a valid
one. `test_receipts_are_lost_if_a_recovery_ignores_silent_nodes` repeats this with one rule switched off,
and loses the receipts too.

## Options

| Option | Why not, or why |
|---|---|
| Forbid restoring a disk | A rule in a runbook protects nothing by default |
| Replace the member at every restart | Simple, and covers old disks and damaged databases at once. But it copies the whole database, and replacements are serial: 8.4 s for 13 nodes |
| `--force-new-cluster` on the highest log | Not tried. It drops entries above the stored commit index, which on a follower can be behind acknowledged commits |
| A barrier before each restart, and a comparison of logs when there is no quorum | Chosen |

## What the paper design got wrong

The first design had the barrier, the bare majority of highest logs and serial replacement. These
parts were missing. Each of the first five has a seeded defect in the model tests, which finds a
counterexample when the part is removed.

1. **One nonce does not order two recoveries.** If two coordinators collect reports in different
   orders, both start members, and the union is no longer a bare majority. Paxos ballots would need
   a disk, which is what cannot be trusted here. A second round that confirms every report does the
   same with memory only.
2. **A barrier must expire.** A node that got its barrier before a recovery and started after it
   added a lagging vote to the bare majority. Both rounds of a recovery revoke barriers; revoking
   at the first round only still loses a commit.
3. **A rolled-back disk also forgets its term.** A silent leader could then meet a second leader of
   the same term. The design replaced every silent node, but a silent node may still be running and
   never learn that. The starting members now get a term above every reported one, written into
   their logs.
4. **No margin is enough.** "Go ahead at f + 2 reports" counted empty reports, and its successor,
   f + 2 *logs*, covered one old disk only. See the next section.
5. **Serial replacement is not enough to keep f + 1 copies.** etcd's membership changes are
   unconditional, so a removal that arrives late, or a node that dies between removal and promotion,
   lets the next removal shrink the quorum to f. Refusing to serve in that state would be a check
   that can be stale. Instead a removal is authorized first by a compare-and-swap, at N voters only.
   With a vacancy, the old voter is detached from its URL and stays in the count.
6. **The database file has no checksums.** A changed value would be served after a restart. Members now
   compare key hashes before they serve. etcd's own start-up check is not used, because it does not
   wait for the member to catch up. The JSON gateway of 3.4 has no usable route to HashKV, so the
   request goes to the peer port.
7. **An empty member takes its ID from any peer's member list**, and a lagging peer still lists the
   old ID. The barrier keeps commits safe, but under that ID the member could vote a second time.
   The node now writes the first log segment itself, with the new ID, so etcd asks nobody.
8. **A token deleted at the start can strand a cluster** that loses power before its first commit.
   The token is now deleted at the first commit, and no node serves before f others have deleted
   theirs.

etcd answers nothing without a quorum, so the supervisor reads the end of the log from the files. It
verifies the CRCs: an interrupted write that counted as an entry could outrank a real holder.

## A recovery needs every node

The f + 2 rule shipped, with its gap described as a limit, and the plan check skipped the states in
that gap. A targeted test then lost a whole published round on five nodes: two disks restored, two
nodes lagging, and the last holder stopped. The returning holder even deleted the only copy. With
the holder cut off instead, two histories were served side by side, and `petrel status` succeeded.
`test_restored_disks.py` fails in both ways on that release.

| Option | Result |
|---|---|
| A quorum plus one logs | Loses a commit with two old disks. Kept as a seeded defect |
| Count members that never stopped as intact | No gain on an odd N. Without a quorum, at least f + 1 nodes are silent or restarted, so one silent node and f old disks can be a commit's whole quorum |
| Allow one silent node on an even N, where two holders remain | Safe for commits, but a second rule for sizes that nobody should choose |
| All N reports, or the operator's declaration | Chosen. Five nodes with one dead no longer recover from a power cut by themselves |

## Forgotten votes

The barrier protects commits, and it seemed to protect elections too: a candidate that holds a
forgotten vote lacks the barrier, so the barrier's quorum refuses it. `test_vote_model.py` showed
two holes. Both need a candidate that stays paused during the restart, so neither was reproduced on
real etcd, but no safety rule here may depend on timing.

| Attempt | Result |
|---|---|
| Restart unchanged | A follower votes for C, and then accepts the barrier from D, who won the same term. The restored member votes again, now for C: two leaders |
| Record a vote in the barrier's term before the restart | Closes that hole at no cost, and was built first. But a member of the barrier's quorum can be restored too. It then votes for C, who wins without two commits. The search found this in seven steps |
| Refuse votes until the member has caught up | What Raft needs, but etcd has no such mode |
| Skip all terms in use at every restart | Safe, but each restart deposes the leader |
| The same, only if some node is a candidate or silent | Chosen. A restart in a healthy cluster costs one more round trip |

The new term is 100 times the barrier's log index. A fixed increment would not exceed the term of
an earlier restart that the leader has not heard of yet.

## Noticing a fork

A declared loss, or more than f faulty disks, can still leave commits on one node. Checksums cannot
tell that from a flipped bit, whose remedy is deletion. Revisions cannot either: a flipped key can
raise one, and a new history soon passes the old one. The log has CRCs, and only a recovery can
fork, so each recovery records the log from which it continues, as a PostgreSQL timeline does.

- The record is a file, because it must exist before the first commit. Terms are partitioned by
  timeline, so a barrier's term shows whether a peer's file is current.
- etcd does not sync its commit index. For a lost node, any further entry therefore counts. For a
  node that reported, only the commit index does; otherwise a damaged leader with an uncommitted
  entry would need an operator.
- A running node that reconnects acknowledges the new leader's entries up to its own commit index
  without comparing them, and a snapshot would overwrite it. Hence the check after 5 s without a
  leader, and the detachment. The 5 s are a timing assumption, but matter only after a live node
  was declared lost.
- The metric was first the diverged node's own. After a restart that node has no tokens with which
  to admit a scraper, so the alert ended. Now its peers report it.

## Which exits mean damage

A list of harmless messages made every unknown exit, such as a failed `pthread_create`, count as a
faulty disk. The list now names damage. It comes from 400 starts of etcd 3.4.16 and 3.5.30 on
flipped, truncated or deleted files, plus known messages of old disks, and matches all 185 exits. A
member that merely does not catch up is replaced after a barrier, but still reports its log.

## Model checking

The searches call the real decision functions against an abstract Raft, and skip no state. The
restart search treats an election as one step, and the vote search a barrier with its restart.

| Search | States |
|---|---|
| 3 nodes, one recovery, barriers, 2 commits | 32,307 |
| 3 nodes, two recoveries, 1 commit | 65,453 |
| 5 nodes, one recovery, barriers, 1 commit, 2 faulty disks | 1,002,449 |
| 5 nodes, 2 candidacies, 2 restarts from old disks | 126,451 |
| The same with 3 restarts, run once | 713,519 |
| 5 voters, two replacing nodes, 2 learners, 1 delayed request | 350,206 |

Sorting the interchangeable nodes of a state, with tuples in place of dataclasses, cut the second
search from 26 s to 8 s. A replacement search with 3 learners and 2 delayed requests did not finish
in 100 s.

## Speed, each change by itself

| Change | Before | After |
|---|---|---|
| Start the founding member with the lowest URL first. Each founder otherwise waits 1 s for every peer that is starting too | first start of 9 nodes 8.5 s, of 27 nodes 27.6 s | 1.4 s, 8.5 s |
| Keep the connection for hash requests, share recent hashes, and back off | 27 members in one process: first start 8.5 s, and a series of restarts did not finish in 2 minutes | 2.1 s; all restart in 2 to 7 s |
| Write a joining member's log, so that it does not wait for each paused peer in turn | a replacement with 3 of 9 paused 67 s | 0.7 to 0.8 s, on three other etcd releases |
| Do not help an active owner with its removal. Raft drops the second change, and its sender waits 2 s | 13 of 27 replaced in 9 to 23 s | 8.3 to 8.5 s |

The machine was shared, with a load average between 3 and 60.

Prototype measurements that shaped the options: with the default strict reconfiguration check, etcd
refuses to add a member while 4 of 9 are down, so the check is off; 3.4 admits one learner at a
time; leader failover takes 1.0 to 1.8 s.

## A slow disk under the leader

Raft does not depose a leader that is slow but alive. With syncs delayed by 0.2 to 3 s on a
minority, one round took 50 s on 5 nodes and 85 s on 9. Each node now times a small sync twice a
second, and hands over etcd's leadership and the coordinator role when it is slow. The threshold is
relative to a quorum, because a burst slows all disks alike. Afterwards, seven such faults on 5
nodes lasted 5 to 11 s each, with 17 rounds published during them. The two handovers were not
measured separately.
