# With one or two findings, one node got every analysis, and its failure blocked the publication

**Found by** a model that tested the assignment of shards.

**How it showed.** Two of three nodes restarted during a round, and each missed 2 of 12 uploads. The third node's compute workers then kept
dying. Nothing was published in 120 s, against 1.1 s without the restarts.

**Cause.** Nodes that lack samples were left out of the scheduler, so none could replace the one that failed, and every retry chose the same.

**Fix.** They get no finding of their own, but stay in the scheduler, [as for shards](displaced-node-gets-shards-without-votes.md).

**Test.** `test_nodes_that_lack_samples_replace_the_only_one_that_has_them`.
