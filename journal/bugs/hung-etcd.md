# A hung etcd was never restarted if its hang took the quorum

**Found by** a model that tested the core.

**Symptom.** After SIGSTOP of the etcd of a single node, or of two of three, no node served again.

**Cause.** A stall counted only while a quorum of the other members had a leader.

**Fix.** The supervisor asks the local member directly, every 5 s, and the node kills it
after six silent checks in a row. A member without a quorum still answers.

The report proposed to count every timeout of the status call. We rejected that by reasoning: a stalled
disk blocks that call too, and killing a majority turns a stall into a recovery that needs every node. So
a check also asks the peer port for its version, which needs no disk, and counts only if the node can
sync a file. A member that has never answered counts only while its CPU time stands still, because it
answers nothing while it replays its log.

The first version also killed the member of an isolated node, and failed
`test_pause_of_a_majority_restarts_no_member`. Such a node could not start its member again, so it now
waits until it reaches a quorum of the nodes.

**Cost.** One local request every 5 s. A member that answers its version while its Raft loop is stuck is
still restarted only beside a quorum of the others.

**Test.** `faults/test_hung_etcd.py`. The finder's script passes.
