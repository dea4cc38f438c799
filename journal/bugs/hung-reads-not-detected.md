# A disk that hung only on reads was not detected

**Found by** the model that wrote [the detection of hung disks](hung-disks-stall-the-majority.md), as a limit.

**How it showed.** With every read of a node delayed for 900 s, it never withdrew. A small round still published.
The node's report also got no answer, so the status could not name the cause.

**Cause.** The probe only wrote and synced. The report asked for the free space in the thread pool that the reads had filled.

**Fix.** The probe reads its byte back with `O_DIRECT`. A node with a hung disk reports no free space, instead of asking for it.

**Rejected, without a measurement.** Timing every real read would also find single bad sectors, but needs a report from each process
that reads, and a rule that tells a long queue from a hang.

**Limits.** Reads that hang only on certain blocks are not detected. Nor is any hang while the node keeps storing uploads.

**Test.** `test_coordinator_whose_reads_hang_leaves_the_publication_to_another_node`.
