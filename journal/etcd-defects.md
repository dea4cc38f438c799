# Making two defects of etcd unreachable

## Problem

etcd's changelogs name two defects of releases that nodes accepted.

- **Before 3.4.38 and 3.5.23, a defragmentation can overwrite a snapshot.** Both end by renaming a file to `snap/db`, and no lock orders them. A node defragmented above 80% of its quota, and to erase the plaintext receipts of release 0.1.0.
- **3.5.16 to 3.5.19 omit a learner's promotion from the database.** Every replacement of a member promotes a learner.

We reproduced the first on 3.4.16. A follower was paused for 21,000 writes, resumed, and defragmented in a loop until the leader's snapshot had arrived. In 4 of 5 trials, it then wrote to a deleted file, so its next start would have opened another database. Without the defragmentation, none of 5 did. Our first attempt found nothing in 5 trials, because it went on defragmenting, which renames the right data into place again.

## Defragmentation

No fixed release can be the default: the conda-forge index that we reach still ends at 3.4.16, and Debian 12 has 3.4.23. We judged the options by reading etcd's source.

| Option | Assessment |
|---|---|
| Defragment only the leader, or a follower that has caught up | Rarer, but a pause or an election during the request restores the race |
| Defragment a member that is cut off from its peers | Its client port opens only once it has had a quorum |
| `etcdctl defrag` on the stopped member | A second executable, which a configured etcd need not have, and an outage on one or two nodes |
| Replace the member | The leader sends its file, free pages included |
| **Never defragment** | Chosen. That also avoids the panic after a failed defragmentation (fixed in 3.4.35) and its unsynced rename (3.5.37) |

**The quota went with it.** It applies to the file's size, which only a defragmentation reduces, so a full database would refuse writes for ever. It also protected nothing: each node holds all live records in memory, so those cannot approach 8 GiB, and compaction bounds the history. That removed the emergency compaction, a reason for not being ready, and the store's handling of a write that is applied and then reported as refused. A node still clears an alarm that earlier data has, and an alert replaces the limit.

The cost is that a file that has once grown stays large, and so does each snapshot of it.

**Plaintext receipts are overwritten.** etcd allocates the lowest free pages first. So the node compacts, and then writes as many bytes as the file has, in values small enough for single pages. Unlike a defragmentation, that also overwrites the blocks on a file system that writes in place. Routine compaction frees the padding after 1,000 revisions, which by calculation is 230 MB, so a pass may not reach free pages beyond that. The node scans the file again after an hour.

## Promotions

By our reading, 3.4 and 3.5 load their members from the older store, which has the promotion, so only a later move to 3.6 would demote the voter. We did not reproduce it. But the wrong record stays in users' data, and 3.5.24 is the first release that repairs it. Nodes therefore accept 3.5 from 3.5.24 on, which costs Debian 13's 3.5.16. 3.4.17 to 3.4.23 stay, with their workaround for stale reads, because conda-forge has no build for Arm.

## Tests

`tests/upgrade/test_plaintext_erasure.py` and `tests/metadata/test_database_size.py` require that the database stays the same file. `tests/metadata/test_etcd_defects.py` has the accepted releases.
