# One node asked for `declare-lost`, and another refused it

**Found by** a model that tested the fix for [a slow disk](slow-disk-blocks-restart.md).

**How it showed.** Each sync of node 0 took 4 s, and node 1 restarted. Its `/readyz` asked for a declaration, which
node 2 refused with "etcd has a quorum". The cluster stayed down until the disk was fast again.

**Cause.** The slow member still voted, so node 2 often had a leader, although no write was committed in time. A
node took its own leader for the end of the outage. It therefore also discarded a declaration that it had accepted
a moment earlier.

**First attempt.** The error named another remedy, which left the two nodes' answers in contradiction.

**Fix.** The outage lasts while some member is stopped, and fewer than a quorum of the nodes that answer have a
leader. A node with a failed disk does not answer. One function decides both whether a declaration is accepted and
when it ends. We rejected stopping the slow member: with syncs of 3.3 s, a run recovered through it without an operator.

**Cost.** A node with a declaration asks its peers twice a second.

**Test.** `test_leader_that_commits_no_barrier_keeps_a_declaration` in `tests/metadata/test_recovery_plans.py` failed
before the fix. In two runs of the finder's scenario, the healthy nodes were ready 2 and 7 s after the declaration.
