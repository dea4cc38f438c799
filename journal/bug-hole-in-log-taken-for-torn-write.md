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
is harmless from its first snapshot on, which etcd takes after 10,000 entries, and a restart. A zeroed last
write that the database lacks leaves the same bytes as a power cut before its sync, so no node can tell
them apart. The second fix had deleted its expected-to-fail test, `test_zeroed_last_write_is_damage`. A
model that read the change noticed that, and the test is back.

**Cost.** One more MiB is read for each segment at a start, and the only voter reads its database once.

**Test.** `test_log_tail_matches_etcd_and_tells_torn_writes_from_damage` and
`test_new_member_gets_the_writes_that_only_the_database_has` in `metadata/test_wal.py`.
The finder's script passed after the first fix.
