# After a return to 0.3.0, the next upgrade did not start

**Found by** a model that tested the operator's tools.

**Symptom.** A cluster was upgraded, returned to its copies, and ran on 0.3.0. After the next upgrade,
every node called its current data directory a copy, and advised returning to the abandoned one.

**Cause.** The first upgrade left its witness in the node directory, and 0.3.0 writes no stamp.

**Fix.** The witness records the timeline with which the node found its directory without a stamp. A
directory without a stamp and with a later timeline has had a recovery under an earlier release, and is
current. We rejected trusting every directory without a stamp, which would miss a rollback to the
upgrade's copies under the new release.

**What remains.** A `backup restore` by 0.3.0 starts the timelines again, so the manual says to delete
`data-stamp` before it.

**Second fix.** A model that tested this fix returned to the same copies twice. The second return reaches the
same timeline number as the first, so the third upgrade waited for `node declare-lost`.
Accepting an equal number would miss a rollback to the upgrade's copies. The witness now keeps the first
upgrade's number, and the number and a checksum of the recovery ID of each later timeline that it found
without a stamp. A directory is current if its newest timeline is none of those. The list must fit one
sector, so at over 56 entries it falls back to the highest number, which errs towards a refusal.

The expected failure polled a field that never says that the member serves, so it could not have passed. It
now polls the supervisor's public status, and asserts the same.

**Cost.** Both files have 492 bytes. A copy whose stamp was deleted by hand can pass as current.

**Test.** The last two tests of `faults/test_copied_data_directories.py`.
