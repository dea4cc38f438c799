# A used key proof worked again after a rollback

**Found by** a model that tested the access control.

**How it showed.** A proxy recorded the request with which the administrator lowered the noise. The data
directory returned to an earlier copy, and the cluster recorded the fork. An operator without the cluster key
repeated the request, and the noise was lowered again.

**Cause.** The challenge is a record, so it went back too. A restore replaced it, but a fork did not. The
challenge of `operator recover` had the same gap until the acknowledgement.

**Fix.** The first evidence of a fork replaces both challenges. Further evidence does not, so a token cannot
postpone a change by presenting it.

**Second fix.** A rollback that nothing had revealed still accepted the proof. Now each node process
replaces both challenges with random ones before it accepts a proof. They stay common to all nodes, because
a client may obtain one from one node and use it on another. Only a snapshot that includes a running node's
memory escapes this, and [no node can recognize that](rollback-reuses-numbers.md).

**Cost.** A request that is under way when a fork is recorded, or when a node starts, is signed once more.
Each start writes one more transaction, with the record `start-nonce`.

**Test.** `test_key_proof_of_the_lost_history_is_stale` in `tests/admin/test_fork_reports.py`.
