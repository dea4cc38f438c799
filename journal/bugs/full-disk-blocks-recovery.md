# One full disk kept a restarted cluster down

**Found by** a model that tested the core.

**Symptom.** With one of three disks full, no node served in the 180 s after a restart of all.
`node declare-lost` reported success, and changed nothing.

**Cause.** A recovery starts a bare quorum of the highest logs, and ties go to the lowest index. A report
needs no write, so each recovery chose the full node again.

**Fix.** A report has the number of successive recoveries after which the member did not keep running.
The plan keeps one highest log, and fills the quorum with the nodes that failed least. Every member of a
bare quorum must vote for the leader, so one highest log suffices. With an even or changing number of
voters, etcd's quorum may be smaller, and the two highest stay. A flag instead of a count would not
rotate among several nodes that have each failed once.

If the failing node alone has the highest log, the cluster still waits, since it may be the last holder
of a commit. `declare-lost` then fails, and says to repair or stop that node. It also fails in a first
start, where it never had an effect.

**Cost.** The first recovery still fails, and the next follows 2 s later. Two peer messages have a new field.

**Tests.** `test_restart_of_all_nodes_recovers_without_the_full_one` in `faults/test_full_disks.py`, and
`metadata/test_recovery_plans.py`.
The finder's script passes.
