# `petrel status --wait` failed at once on a disk that had been freed

**Found by** a whole run of the tests, in `test_status_fails_and_names_the_disks`.

**How it showed.** Right after the disks were freed, `petrel status --wait=300` exited with "nodes
[0, 1, 2] have a full disk", and printed "4.0 of 4 GB free" for each.

**Cause.** There were two. A node's report measured the free bytes on request, but copied
`is_disk_full` from a loop that runs every 2 s. And `--wait` had its own list of conditions, which
lacked the full disk, so it ended on a status that then failed the command. The test passed only
when etcd's restart took longer than the loop's period.

**Fix.** The report derives both fields from one measurement, and so do the metrics. The command has
one list of the failures that can end by themselves, which both the wait and the exit status use.
A fork or a branch still fails at once, because only an operator ends it.

**Tests.** `test_status_does_not_depend_on_the_periodic_disk_measurement` stops the loop after its
first step. `test_status_waits_for_the_end_of_a_transient_failure` scripts the statuses. Each fails
without its half of the fix.
