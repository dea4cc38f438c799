# Hung disks of a minority stalled all uploads, or the publication, for minutes

**Found by** two models, which tested the storage and recorded histories.

**How it showed.** With two hung disks of five, none of 60 sites had a receipt after 120 s. With one, a resumed upload
or a publication took over 120 s, and a site whose gateway had the disk lost its round.

**Cause.** "Reachable" was taken for "its disk answers". Each write waited 60 s for the node, and each read that was not
urgent 30 s, while they held the slots that all other transfers needed.

**Fix.** The node finds the hang itself (`server/hung_disk.py`), and withdraws as with a slow link: it closes its sites'
connections, refuses their requests, and reports a storage fault. Its peers reset their connections to it once, and open no
fragment connection to it. So every reader and writer takes the path that it already had for a dead node, and none has a rule of its own.

The verdict needs all of these:

1. A one-byte sync in the fragment directory has been pending for 4 s. etcd's probe would miss a separate data disk.
2. No byte worker has finished a commit for 3 s. In a burst the slowest holder has every gateway's backlog, so a comparison with the others alone would blame it.
3. A quorum of the other nodes has completed a sync on request, and the own one is still pending 1 s later. A stall of a shared host, or a lost etcd quorum, therefore ends no upload.

**Rejected, without a measurement.**

- etcd's existing verdict, `has_failed_disk`. It takes 15 s, and "each sync takes over 3 s" can hold on all nodes in a burst.
- Dropping every node that is not operational. A brief loss of the quorum would restart a whole burst.
- The kernel's counters of the device. They advance while a frozen file system blocks, if the device is shared.

**Measurements.** Five nodes shared three cores of a machine that other tests saturated, so the times vary widely.

| Case | Before | Hung, now | Killed |
|---|---|---|---|
| Two file systems freeze, until 60 sites have receipts; three alternating runs | None after 120 s | 20, 22, 19 s | 13, 10, 18 s |
| The same under less load, with a probe every 0.5 s; one run | | 15 s | 9 s |
| The coordinator's block device hangs 0.5 s after the last of 40 receipts, until the teacher; one run | | 13.2 s | 12.3 s |

One pair of the first row differs by 12 s, which is over the aim of 10 s; the mean is 6.7 s. The verdict came 4.0 to 4.1 s after the probe's
start in all six cases. A node was ready 0.6 s after its disk had resumed. In one burst each, a disk that was limited to
20 MB/s got no verdict, and one at 5 MB/s got it.

**What went wrong on the way.** The new reason first said "cannot use its disk", which a test of the recovery takes as the sign
of etcd's later verdict. The probe also ran in the simulated cluster, where a real sync per virtual half second made tests four times slower.

**Cost.** One sync per node and second during a round, and one per 2 s at idle. Attempts that needed the hung holders start again.

**Limits.** Two nodes cannot reach the verdict. A disk that keeps completing commits, however late, is only [slow](../../docs/recovery.md#slow-nodes).
[Hung reads](hung-reads-not-detected.md) were added later. The close does not know of a hang that began under about 1.5 s ago.

**Tests.** `tests/faults/test_hung_disks.py`, `tests/server/test_hung_disk.py` and `tests/server/test_hung_holder.py`.
