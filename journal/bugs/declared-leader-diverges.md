# Partly open: a declared node can return as diverged although nothing is lost

**Found by** two models that tested declarations.

**How it shows.** etcd's leader is paused, or its disk hangs, and it is declared lost. After the recovery it returns,
reports commits that the cluster lacks, and serves nothing until its data is moved away. Every receipt was intact.

**Cause.** Its log ends with entries that were never committed, and the rule counts them as commits.

**Fix.** We had overlooked that many such entries change nothing: a leader that loses its followers logs barriers, and
reads that go through the log. Whether those were committed does not matter. The log reader now finds the last entry
that is neither empty nor a barrier, and only that one is compared. Any entry that it does not recognize counts as a write.

**Why no fix is possible for a write.** Take the history in which one more node stored those entries, which committed them, and
then returned to a snapshot of its machine. etcd does not sync the commit index, so every disk can have the same
bytes in both histories. The manual promises that a node keeps commits that the cluster lacks. A rule that lets
the node rejoin in the first history deletes the last copy of receipts in the second.

**Tests.** `test_declared_leader_diverges_only_if_a_further_entry_writes` in `tests/metadata/test_timelines.py`.
`test_uncommitted_write_of_a_declared_leader_is_no_divergence` is expected to fail.
