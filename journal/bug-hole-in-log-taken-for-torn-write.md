# A zeroed sector in etcd's log passed as an interrupted write

**Found by** a model that tested the core.

**Symptom.** A single node served with a zeroed sector 5 kB before the end of its log. Nodes that were
added later never matched its data, and the cluster stopped.

**Cause.** The reader took any frame with a zero sector for the end of the log, and the node then
truncated the commits behind it. etcd's database still had them, and the log that new members copy did not.

**Fix.** The reader looks at the next MiB. Entries, a hard state and further entries there prove a sync
after the hole, so the log is damaged. We rejected a comparison with the database's applied index: etcd
can apply an entry before it syncs it, so a power cut would make a single node refuse its log.

**What remains.** A hole in the last write or two looks exactly like an interrupted write. A hole of over
1 MiB is not recognized either. A model that tested the fix confirmed the first: the node serves with every
receipt, and a later growth stops the cluster. `test_zeroed_last_write_is_damage` is expected to fail.
Refusing such a node would lose more. The untried fix is to make etcd send its database to new members.

**Cost.** One more MiB is read for each segment at a start.

**Test.** `test_log_tail_matches_etcd_and_tells_torn_writes_from_damage` in `metadata/test_wal.py`.
The finder's script passes.
