# A zeroed sector in etcd's log passed as an interrupted write

**Found by** a model that tested the core.

**Symptom.** A single node served with a zeroed sector 5 kB before the end of its log. Nodes that were
added later never matched its data, and the cluster stopped.

**Cause.** The reader took any frame with a zero sector for the end of the log, and the node then
truncated the commits behind it. etcd's database still had them, and the log that new members copy did not.

**Fix.** The reader looks at the next MiB. Entries, a hard state and further entries there prove a sync
after the hole, so the log is damaged. We rejected a comparison with the database's applied index: etcd
can apply an entry before it syncs it, so a power cut would make a single node refuse its log.

**Second fix.** A hole in the last write or two looks exactly like an interrupted write, and refusing such
a node would lose more. A model that tested the first fix confirmed that the node serves with every
receipt, and that a later growth stops the cluster. A power cut between etcd's applying and syncing an
entry leaves the same state. The only voter now compares its log with its database's applied index
before a start. If the database is ahead and the log has no snapshot, etcd first runs once with
`--snapshot-count=1`. A member that starts from a snapshot has no earlier entries to send, so it sends
its database to every new member.

The applied index is found by a search for its key, without parsing the database. A false match only
costs a snapshot. We rejected a snapshot at every first restart, which would slow each of them.

**What remains.** A log that was damaged and then continued under an earlier release shows no gap. It
is harmless from its first snapshot on, which etcd takes after 10,000 entries, and a restart.

**Third fix.** A zeroed last write that the database lacked lost its receipt. We had argued that no node can
tell it from a power cut before the sync. That is true, but a second copy makes the question unnecessary. The
only voter now has etcd commit its database before the node uses a new revision, and the second fix continues
from a database that is ahead. etcd has no request for that alone, so the node asks for a hash.

**Cost.** One more MiB is read for each segment at a start, and the only voter reads its database once. On a
loaded machine, the median of 60 writes of a single voter rose from 3.6 to 7.3 ms with a database of 7 to 8 MB,
and from 3.8 to 23.7 ms with one of 120 to 130 MB. Concurrent writes share a hash.

**Test.** `test_log_tail_matches_etcd_and_tells_torn_writes_from_damage`,
`test_new_member_gets_the_writes_that_only_the_database_has` and
`test_single_voter_keeps_a_receipt_whose_log_write_is_zeroed` in `metadata/test_wal.py`. The last failed before
the third fix. It replaces an expected failure that asked only for the damage to be noticed.
The finder's script passed after the first fix.
