# Which etcd, and how to be safe on it

[A later decision](etcd-defects.md) supersedes "The quota", and no longer accepts 3.5.16 to 3.5.23.

## Problem

A node ran any `etcd` on `PATH`, although it writes to etcd's private log format and 3.7 has removed a flag that it passes. The default build has known defects too:

| Defect | How we knew |
|---|---|
| A single voter answers before it syncs (etcd-io/etcd#14370) | With each log write delayed by 700 ms and SIGKILL after the receipt, the receipt was lost in 4 of 4 trials |
| A slow watch omits revisions (etcd-io/etcd#17529) | By reading. With a simulated gap, the mirror served a snapshot without a committed key |
| A stale ReadIndex read after a pause (etcd-io/etcd#20418) | By reading; not reproduced on a real member |
| The `NOSPACE` alarm never clears | Uploads got `outcome_unknown` while `/readyz` gave 200, and after a restart nodes never became ready |

## The releases

Upgrading the default would remove most of this, but the conda-forge index that we can reach ends at 3.4.16. Debian has 3.4.23, 3.5.16 and 3.5.30, which an unprivileged `pip install` cannot use. The only build on PyPI that we found is a third party's 3.5.1, which predates the fix of a data corruption bug. So 3.4.16 stays the default, and the node works around its defects.

The accepted ranges are those between builds that we ran. We first accepted all of 3.4, and withdrew that because we could not check the later patch releases; such a build on `PATH` is now ignored, since the default has the same minor version. No 3.6 build was available, so 3.6 is refused. To accept a release, run the metadata and fault tests with it on `PATH`, and extend `etcd/versions.py`.

Upstream has since reached 3.5.37, 3.6 and 3.7, but conda-forge still ended at 3.4.16 and Debian at 3.5.30. We accept 3.5.31 to 3.5.37 without having run them: a review found `server/wal` unchanged since 3.5.30, and the changelog up to 3.5.36 names no change of the log, the flags or the peer port's routes. 3.6 and 3.7 stay unaccepted, because a node writes to their log and we could test nothing. Such a release on `PATH` used to end the node; it now yields to the default.

That changelog lists one fix that concerns us: before 3.5.36, a leader that has removed itself can answer ReadIndex with a stale index. A node moves the leadership away before it removes a member, but does not insist on it. We did not reproduce the defect.

## Streams after a partition

On 3.5.30, the first write came 26 or 49 s after a partition of 30 or 60 s; on 3.4.16, after 1.5 s. 3.5 applies no read timeout to its streams before 3.5.37, so the messages wait for TCP's next retransmission.

| Option | Result |
|---|---|
| Restart the members | Needs a quorum or all nodes, and a partition can leave neither |
| Close etcd's sockets from outside | Needs `CAP_NET_ADMIN` or the right to trace the process |
| A proxy in the node | Every Raft message would pass through Python |
| Request the same stream, and close it | Chosen. The member gives up the old stream, and posts its messages until the peer reconnects |

The first version had no effect: the client's orderly TLS close waited for an answer that a stream never sends, so the member kept writing to us. An abort gave 4.8 and 5.8 s until all nodes were ready after 60 s without any link. A TCP reset, which fails the member's next write, gave 3.9, 4.5 and 4.5 s, at a load average of 120 on 32 cores. With one node of three cut off it took 1.3 to 2.5 s. Without the change, neither case was ready after 20 s.

## The client port

It listened on every interface, and before 3.5.33 it keeps a silent connection for ever. It now listens on a loopback address that follows from the node's host, so nodes that share a machine and a port number still differ. Nodes reach each other's members through their peer connection. A Unix socket would also save TLS, but a socket in the data directory makes ordinary copies of that directory fail.

## The single voter

A lone voter commits an entry when it appends it, and applies it while the log is being written. Raft's loop takes its next batch of work only after that write, so any later request that passes through the loop proves the sync.

| Option | Assessment |
|---|---|
| Confirm only a transaction's reply | Not enough: the watch also shows unsynced entries, so a retry could get a receipt, and a long poll a manifest, that a crash then erases |
| Follow each result with a write | A second sync |
| **Follow each result and watch event with a linearizable read, and require the same term** | Chosen. A restart in between raises the term |

It runs on one-node clusters of every release. The median write took 5.2, 6.0 and 5.8 ms instead of 2.6, 3.2 and 3.1 ms (3.4.16, three alternating runs of 300 writes, a loaded 32-core machine).

The first version of the test passed on the old code: with a 300 ms delay, stopping the node took so long that the write finished. It now kills etcd first, and delays by 700 ms.

## Stale reads

Affected releases resend a slow ReadIndex request under the same ID, and a late acknowledgement then releases other reads too. The wrong guess was to discard slow reads: the stale one need not be slow. Deleting an absent key goes through the log and stores nothing, so it cannot be stale.

| Median of 300 reads, 3 members of 3.4.16, same machine | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| ReadIndex | 3.2 ms | 3.3 ms | 3.3 ms |
| Through the log | 4.8 ms | 4.4 ms | 4.0 ms |

The gap is one sync, which grows when a burst fills the disks' queues, so releases without the defect keep ReadIndex. 3.4.16 has no resend: its executable lacks the resend's log message, which the other three have. Upstream lists the fix in 3.5.28. Reads at a fixed revision are now serializable, so an affected member sends ReadIndex requests only while it replaces a member.

## Watch gaps

The mirror covers every key, so each revision must have an event. That check misses a gap at the end, after which nothing arrives; a timeout that starts when a read has shown a later revision covers it.

## The quota

etcd applies the transaction that crosses its quota and then reports `database space exceeded`, so the error does not mean "not written". It does mean that the request is over. The store therefore reads again, and answers 507 only if the decision still has writes.

Routine compaction writes a marker, which the alarm refuses, so the remedy searches backwards for a revision without deletions. Its first version defragmented only if `dbSizeInUse` had fallen. That passed on 3.4.16 and hung on 3.4.23 and 3.5.16, where the figure did not fall while writes were refused. A member now defragments regardless, for at most a tenth of the time.
