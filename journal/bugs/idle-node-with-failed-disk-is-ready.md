# A node with a failed disk stayed ready while nothing was written

**Found by** a model that repeated `test_node_with_a_failed_disk_counts_as_silent[12s-restart]` on
busy cores. One of 15 runs failed.

**How it showed.** Every sync of the node took 12 s. It had stopped answering its peers' supervisors
for that reason, but `/readyz` answered 200 for the remaining 100 s of the test's wait.

**Cause.** Readiness named the disk only after a read of etcd had failed. The verdict needs three slow
syncs, which is 36 s. In that run the member had synced its last writes after 25 s, so reads succeeded
again. A load balancer would have kept sending uploads to the node.

**Fix.** A failed disk makes the node unready by itself.

**Cost.** If every node's syncs take over 3 s, all are unready, even while they could serve downloads.

**Test.** The same test's `12s-idle-restart`, which writes nothing after the fault. It fails without
the fix. The timeout of `declare-lost` that this test once had is another failure, and did not recur.
