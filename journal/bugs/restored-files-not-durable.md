# Restored files were neither synced nor verified

**Found by** a model that tested the core, once in a run and once by reading.

**How it showed.** The operator copied a restored `data` to each machine, as the manual says, and started the
nodes. After a power cut 2 s later, every node lacked the restore's plan. A later cut could have left a
running cluster without its teachers. A repeated restore also kept a damaged file of the earlier one.

**Cause.** A node syncs only what it writes, and the restore skipped every file whose name existed.

**Fix.** A node that finds a restore's plan first syncs it and all blobs. The restore hashes an existing file,
and writes it again unless it is intact.

**Cost.** One sync for each file at the first start after a restore.

**Tests.** The last test of `tests/faults/test_failed_disks.py`, and
`test_repeated_restore_replaces_a_damaged_file_of_the_earlier_one` in `tests/admin/test_restored_nodes.py`.
