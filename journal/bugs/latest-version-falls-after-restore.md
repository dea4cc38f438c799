# After a restore, the latest version fell for clients without the SDK

**Found by** a model that checked recorded requests against the promises. The version was 24, and then 22.

**Cause.** `GET /v1/teachers/latest` served the backup's latest version until the next publication. Only the SDK stores
what it has seen.

**Fix.** The route answers 503 while a fork is recorded, or while a lost history has numbers above the latest version. The
error names the kept version, which is still served by number. The SDK, which its `User-Agent` identifies, gets the
manifest as before, because it must learn of the loss. That header is now part of the key of a shared request.

**Rejected.** Publishing the kept labels under a new number would make every site replace newer labels by older ones,
including labels that the lost history had retracted. A 503 for the SDK too would leave a new site without a teacher.

**Cost.** Other clients have no latest version until the next publication, even if nothing was lost. The manual's curl
loop waits for that publication anyway.

**Closed tasks.** These never publish again, so the first fix served their latest version once the recovery was
confirmed. That version was older if the task had published and closed after the backup. A permanent 503 for every closed
task was rejected. The closure now records the highest version that the task's rounds can have, in etcd and in the
cluster directory, and a recovery repeats it with that number. Only a task below that number keeps the 503. A task that
is first closed after a recovery, without having published since, counts as one, because its lost versions are unknown.

**Tests.** `tests/admin/test_latest_version.py`. Its first three tests fail on 0.5.0, and the two with a lost version of a closed task failed on the first fix.
The restore in `tests/faults/test_several_tasks.py` ended with plain reads of the latest version, which this fix refuses.
It now requires the 503 on every node and in every task, and then makes the same reads with the SDK's `User-Agent`.
