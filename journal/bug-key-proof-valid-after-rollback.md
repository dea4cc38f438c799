# A used key proof worked again after a rollback

**Found by** a model that tested the access control.

**How it showed.** A proxy recorded the request with which the administrator lowered the noise. The data
directory returned to an earlier copy, and the cluster recorded the fork. An operator without the cluster key
repeated the request, and the noise was lowered again.

**Cause.** The challenge is a record, so it went back too. A restore replaced it, but a fork did not. The
challenge of `operator recover` had the same gap until the acknowledgement.

**Fix.** The first evidence of a fork replaces both challenges. Further evidence does not, so a token cannot
postpone a change by presenting it.

**What remains.** Nodes that [cannot recognize their snapshots](bug-rollback-reuses-numbers.md) accept such
a proof until a witness reaches them, as they do revoked tokens. A challenge for each process would end that,
but the documented API lets a client obtain the challenge from one node and use it on another.

**Cost.** A request that is under way when a fork is recorded is signed once more.

**Test.** `test_key_proof_of_the_lost_history_is_stale` in `tests/admin/test_fork_reports.py`. Its case
without a witness is expected to fail.
