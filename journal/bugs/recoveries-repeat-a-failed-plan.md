# Recoveries repeated a failed plan for ever

**Found by** a model that tested recoveries.

**Symptom.** All nodes ran, and each answered "The nodes are comparing their etcd logs" indefinitely, in two cases.

1. Beside an absent node, one node started from a copy from before the cluster grew.
2. A second disk was lost during an unfinished rejoin, and the operator declared both empty nodes lost.

**Cause.**

1. The recovery needed the old log's vote. Its member counted votes by its earlier voters, and elected itself. Its entries then had the highest term, so every later recovery continued from them, and stopped as a branch.
2. The rejoin had removed that node's voter, so the coordinator sent it no request. It never had a failed start, and every plan selected it again.

**Fix.**

1. A log that ends before the last change of the voters counts as blank on any number of nodes, not only on two. Its node votes as the receiver of a copy, which serves nothing, and keeps no log if it elects itself.
2. The coordinator sends the request without a member ID, and the node counts a failed start.

**Option not taken.** Ranking the short log last would not stop it from electing itself, and a few such runs could make it as long as the change's index.

**Cost.** A recovery that needs the vote of a node that missed a change copies the log first, and then starts the members again.

`tests/faults/test_voter_change_model.py` let every blank member lead, and so reported a loss for an intact short log that the new rule starts blank. It now has a state for such a receiver, which votes but commits nothing as a leader. It assumes that guard, and does not check it; `tests/faults/test_blank_founder.py` does.

**Tests.** `test_short_log_of_a_founder_does_not_outrank_a_current_log` in `tests/metadata/test_recovery_plans.py`, and the last test of `tests/metadata/test_interrupted_rejoins.py`.
