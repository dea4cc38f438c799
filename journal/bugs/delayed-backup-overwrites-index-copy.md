# A delayed backup to a bucket overwrote the index's copy

**Found by** a model that read the code, and forced by another that delayed one request.

**How it showed.** A backup's write of `copies/index.json` arrived after a later backup had finished.
Both commands and `verify` succeeded. Once `index.json` was damaged, a restore returned version 2
instead of 7. On a store that ignores `If-Match`, the delayed request replaced `index.json` itself.

**Cause.** Only `index.json` was written conditionally, nothing checked that the store evaluates
conditions, and `verify` only hashed the copy.

**Fix.** Each copy has its own condition, on the ETag that it had when the backup began. `create`
first sends two writes with false conditions to the object `.lock`, and refuses a store that accepts
one. `verify` also checks the files that only the copy names, which finds a copy that an earlier
release has left outdated.

**Rejected.** A `verify` that fails whenever the copies differ. A backup that is interrupted between
the two writes leaves them different, with all files of both, and must still verify.

**Cost.** Three more writes per backup. A store without conditional writes, which the manual already
excluded, gets no more backups.

**Tests.** The first three of `tests/admin/test_object_storage_faults.py`.

The finder's script passes. Its variant for a store that ignores conditions waits for a write of the
index, which never comes now. A copy that requires a failed command and no stored index passes.
