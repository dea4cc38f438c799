# Suspected defects that were not reproduced

Earlier entries suspected these defects, or saw them once. A model tried them on real processes, on a machine with a load of 50 to 260 on 32 cores. Each result is one run, so none clears its case.

| Suspicion | Attempt | Result |
|---|---|---|
| [A running node that was declared lost](restart-rules.md) reconnects before it has had no leader for 5 s, and misses its divergence | A node with an extra receipt was paused, so that it saw no time without a leader. The other two returned to older disks, and all three were declared lost. After a new upload, its etcd resumed 4 s before the node | It was reported as diverged, and answered only 503. By reading, a recovery changes etcd's cluster ID, so the old member reaches no other whatever the timing |
| [A removed node with a restored disk](node-changes.md) votes with a second faulty disk | `faults/test_removed_node_disks.py`, from four nodes to three | No node served without the last commits, and the checker found no violation. Other changes of the nodes were only model-checked |
| A coordinator without inodes skips every scan | Node 0 of three had no free inode for two rounds; `faults/test_lost_time.py` repeats it | No scan was skipped, because a node that [cannot store files](bugs/bad-disks-refuse-slow-site.md) gives up the role |
| [A removed leader](etcd-versions.md) answers a stale read after a failed leadership transfer | The peer port of the leader of two nodes was cut, and the leader was paused from its removal until a token's revocation | The revoked token got 503. A removal still does not insist on the transfer |
| [A paused node dies, or a connection stalls after a one-way partition](fault-testing.md) | `python -m tests.faults.soak --nodes 5 --rounds 50 --seed 4243 --fault pause_minority --fault partition_one_way`, which made 8 pauses and 7 partitions. No node was down during a partition, as two were in the original stall | No violation in 53 rounds |
| [A short first etcd cluster ID](branches.md) leaves too few IDs for recoveries | No cluster was run. The function drew 20,000 IDs each for first IDs of 20, 30, 40, 49 and 64 bits | It returned 1, 8, 1,016, 18,513 and 19,992 different IDs, and always ended. IDs are drawn, not used up, so no recovery stops. Two recoveries share an ID with probability 2^-24, and short IDs add about 2^-31 to that mean over all clusters. Not changed |

## Memory over many rounds

These are the means of 100 rounds on the node that grew most, in one passing run of `test_resources_stay_flat_over_500_rounds`, in MiB.

| Rounds up to | 100 | 200 | 300 | 400 | 500 |
|---|---|---|---|---|---|
| The node's resident memory | 101.3 | 108.1 | 112.0 | 115.9 | 117.5 |
| Its largest byte worker | 77.5 | 78.2 | 78.9 | 79.6 | 79.2 |
| Its largest compute worker | 85.4 | 85.7 | 85.7 | 85.6 | 85.6 |
| etcd's file | 2.3 | 3.7 | 4.4 | 4.5 | 5.1 |

The workers level off. The three nodes still grew by 8 to 16 kB a round at the end, so **no plateau is shown.** etcd had 820 keys when the traffic stopped and under 100 once idle, so a backlog of the loaded machine may explain part of the growth. Three runs that were meant to reach thousands of rounds were stopped, because they made only 0.5 to 1.3 rounds a second.

A later run of one node with 3 sites reached round 1,024. Its least resident memory in each 128 rounds was 90.8, 99.2, 101.9, 103.9, 105.9, 106.1, 107.1 and 108.1 MiB, so it still grew by about 6 kB a round. `tracemalloc` attributed most of the early growth to bounded caches, chiefly four archive pages. One part was unbounded: `BlobReconciler` kept the name of every archived blob, at an estimated 1 kB a round. [The fix](bugs/memory-grows-with-archive.md) has a longer run.

## Leads on restores and recoveries

A model examined these. Only the first two rows are runs.

| Suspicion | Result |
|---|---|
| New seeds of `faults/test_recovery_sequences.py` find defects | Seeds 200, 201, 203 and 204 passed. In 202 and 205 the cluster rightly refused the confirmation for a lost retraction, which the test's operator did not repeat. It now does, and both pass |
| A node on a full XFS disk exits with a line that is not JSON | With an existing data directory, the node kept running and logged only JSON. With a new one it exits with `Error: cannot use the data directory`, like every command that cannot start |
| A restore activates a key that was only staged | It does. The lost history may have used that key, so the earlier one may be retired. Every node gets the key, and SDK sites verify its endorsement |
| A restore leaves new bootstrap tokens | As `cluster init` does, and each node deletes its own at its first commit. With an empty disk a restored node lacks the restore's plan, and cannot create a cluster. Copying every prepared `data` again is a rollback of whole machines |
| A founder's short copy of the log passes the branch check | A copy has no `voter.json` until it has applied another leader's new commit, and without that file no recovery reads it |

## Leads that were only read, or not tried

No row here is a run.

| Lead | Outcome |
|---|---|
| A key proof that writes nothing stays valid | True by reading: only a change replaces the challenge. [Fixed](bugs/unused-proof-stays-valid.md) |
| `GET /v1/admin/rounds/N` lists the limited sites | True, for operators and read-only tokens, because a replay needs them. Sites cannot call it |
| `round show` has no inputs once the round is archived | True, and the API describes it. A replay must record them in time, as it must the uploads |
| A receipt's SHA-256 gives the last unknown score | Still true. [A token alone](bugs/token-can-remove-one-site.md) no longer gets another site's receipts |
| A node's memory peaks at 1.1 to 1.2 GiB after repeated node losses, or with 5,000 sites | Not tried at full size. [Smaller runs](untested-areas.md#memory-after-repeated-node-losses) stayed under 768 MiB |
| On Windows, replacing `newest.json` fails during a read | Not tried, because no Windows machine was available |
| The container, systemd, macOS, IPv6 between machines, etcd 3.5.31 to 3.5.37, 27 nodes, 600 sites at once, node changes on over five nodes, retention by age, and partitions during operator commands | Not tried in this review, for lack of time or of those systems. [A later one](untested-areas.md) ran some, and [retention](bugs/retention-needs-a-round.md) has a test |
