# A cut-off node refused its own removal

**Found by** a model that tested the core.

**Symptom.** With its peer port cut, a node answered `node remove` with 409, and advised removing the two
healthy nodes.

**Cause.** The node judged the remaining quorum by its own view, and the command does not retry a 409.

**Fix.** The request has just read etcd, so a quorum exists. A node that sees fewer serving nodes than a
quorum therefore knows that its view is wrong. It answers 503, and the command uses another node. The
report proposed 503 from any node that is not ready. We did not use that, because a removal must
also work while every node is unready.

**Cost.** None.

**Test.** `test_cut_off_node_leaves_a_removal_to_the_other_nodes` in `metadata/test_nodes.py` fails on
900b096. The finder's script passes.
