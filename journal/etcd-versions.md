# Which etcd, and how to be safe on it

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

The accepted ranges are those between builds that we ran. We first accepted all of 3.4, and withdrew that because we could not check the later patch releases; such a build on `PATH` is now ignored, since the default has the same minor version. No 3.6 build was available, so 3.6 is refused. To accept a release, run the metadata and fault tests with it on `PATH`, and extend `metadata/etcd_versions.py`.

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
