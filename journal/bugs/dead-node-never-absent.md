# A dead node never became absent

**Found by** a model that tested recoveries.

**Symptom.** A node of five had been dead for over two minutes, yet after a power cut the other four waited for it.

**Cause.** There were three.

1. An admission ends after f + 1 acknowledgements. A node that gave none still took the readmitted node for absent, and so never began its next exclusion.
2. Only the lowest witness could begin one, and only if a quorum took every node that it did not reach for dead. One broken link prevented that.
3. An exclusion waited for every rejoin, also for one behind a blocked port.

**Fix.**

1. While its record has an absent node, a node reads the admissions from etcd in its check every 10 s.
2. Any witness begins an exclusion, after three further checks for each lower node. A second silent node delays it by one check, so that nodes that fail together need one exclusion. The recovery then [skips that node](exclusion-waits-for-slowest-node.md).
3. An exclusion does not wait for a rejoin, which starts again afterwards. That is safe since [a rejoin keeps the quorum size](rejoin-shrinks-quorum.md).

**Cost.** Each node sends one linearizable read per absent node every 10 s. If the lowest witness cannot act, the exclusion comes about 35 s later.

**Tests.** The tests of a missed admission and of an unfinished rejoin in `tests/metadata/test_absent_nodes.py`, and `tests/metadata/test_exclusion_rules.py`.
