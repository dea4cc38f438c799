# Restart rules for etcd members

## The problem

Raft assumes that a member never forgets what it acknowledged. Disks get erased and virtual
machines get restored from snapshots, and etcd does not notice in time. Prototype measurement, on
three members of etcd 3.4.16 and 3.4.23: 20 receipts were committed while one member was down; then
the leader was stopped and the other holder came back with an empty or an older directory. It voted
with the lagging member, and all 20 receipts were gone. An older copy starts exactly like a valid
one. `test_receipts_are_lost_without_the_spare_log_rule` repeats this with one rule switched off,
and loses the receipts too.

## Options

| Option | Why not, or why |
|---|---|
| Forbid restoring a disk | A rule in a runbook protects nothing by default |
| Replace the member at every restart | Simple, and covers old disks and damaged databases at once. But a joining etcd contacts every member in turn: with 3 of 9 paused, a replacement took 67 s and a restart 0.3 s. Replacements are also serial: 8.4 s for 13 nodes |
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
   their logs, and silent nodes need no special treatment.
4. **Empty disks must not use up the margin.** "Go ahead at f + 2 reports" counted empty reports.
   With one empty disk, one old disk and one slow node of five, that loses a commit. The rule is now
   f + 2 *logs*.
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
   old ID. The barrier makes this safe, and the supervisor checks the ID before it serves.
8. **A token deleted at the start can strand a cluster** that loses power before its first commit.
   The token is now deleted at the first commit, and no node serves before f others have deleted
   theirs.

etcd answers nothing without a quorum, so the supervisor reads the end of the log from the files. It
verifies the CRCs: an interrupted write that counted as an entry could outrank a real holder.

## Model checking

The searches call the real decision functions against an abstract Raft. They do not model messages
inside an election; random faults on real etcd cover those.

| Search | States |
|---|---|
| 3 nodes, one recovery, barriers, 2 commits | 32,307 |
| 3 nodes, two recoveries, 1 commit | 65,453 |
| 5 voters, two replacing nodes, 2 learners, 1 delayed request | 350,206 |

Sorting the interchangeable nodes of a state, with tuples in place of dataclasses, cut the second
search from 26 s to 8 s. A replacement search with 3 learners and 2 delayed requests did not finish
in 100 s.

## Speed, each change by itself

| Change | Before | After |
|---|---|---|
| Start the founding member with the lowest URL first. Each founder otherwise waits 1 s for every peer that is starting too | first start of 9 nodes 8.5 s, of 27 nodes 27.6 s | 1.4 s, 8.5 s |
| Keep the connection for hash requests, share recent hashes, and back off | 27 members in one process: first start 8.5 s, and a series of restarts did not finish in 2 minutes | 2.1 s; all restart in 2 to 7 s |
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

## Left as it is

A joining member still waits for paused peers. Writing its first log segment by hand would skip
those requests, but relies on how etcd 3.5 and 3.6 restore an empty log, and neither was available
to test.
