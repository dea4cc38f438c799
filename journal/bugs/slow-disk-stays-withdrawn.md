# A slow disk stayed withdrawn although the cluster needed it

**Found by** a model that tested the storage, as a lead.

**How it showed.** On three nodes, one's syncs took 6 s, so it [withdrew](hung-disks-stall-the-majority.md). Another was then
killed, and no upload was saved in 60 s. In the opposite order, the slow node would never have withdrawn.

**Cause.** The verdict needed a quorum of other disks, but only a probe of under 3 s ended it.

**Fix.** After each slow probe that ends, the node asks the others again, and returns if they are no quorum. Withdrawn nodes do not
count toward it. A disk that completes nothing stays withdrawn.

**Wrong guess.** The first test passed without the fix: its upload began before the gateway had learnt of the verdict.

**Limit.** A full disk answers the probe, so it counts toward that quorum although it stores no upload.

**Tests.** `test_slow_disk_returns_once_the_other_nodes_need_it` and `test_slow_disk_returns_if_the_other_disks_are_no_quorum`.
