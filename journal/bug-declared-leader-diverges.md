# Open: a declared node can return as diverged although nothing is lost

**Found by** two models that tested declarations.

**How it shows.** etcd's leader is paused, or its disk hangs, and it is declared lost. After the recovery it returns,
reports commits that the cluster lacks, and serves nothing until its data is moved away. Every receipt was intact.

**Cause.** Its log ends with entries that were never committed, and the rule counts them as commits.

**Why no fix is possible.** Take the history in which one more node stored those entries, which committed them, and
then returned to a snapshot of its machine. etcd does not sync the commit index, so every disk can have the same
bytes in both histories. The manual promises that a node keeps commits that the cluster lacks. A rule that lets
the node rejoin in the first history deletes the last copy of receipts in the second.

**Test.** `test_uncommitted_entries_of_a_declared_leader_are_no_divergence` in `tests/metadata/test_timelines.py`
is expected to fail.
