# `PetrelRedundancyLost` ended as soon as the removal of a dead node began

**Found by** a model that tested the server. With one of three or four nodes dead and being removed, one
more failure would have stopped the cluster, and the alert was inactive.

**Cause.** The rule counted the nodes of the next round. The dead node leaves those at once, but counts in
etcd's quorum until the open round is published.

**Fix.** The rule also compares the ready nodes with the quorum of the new metric `petrel_voters`.

**Cost.** Operators must install the new `deploy/alerts.yml`.

**Test.** `tests/faults/test_alert_rules.py` evaluates the rules on the metrics of real nodes.
