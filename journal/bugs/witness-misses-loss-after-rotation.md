# After a key rotation, the witness did not stop a rollback

**Found by** a model that tested the operator's tools.

**How it showed.** After `rotate-keys` and the old keys' last round, a retraction was lost in a return to machine snapshots.
The cluster served the retracted version again, built the next one on it, and overwrote the witness's copy. `petrel status` exited with 0.

**Cause.** A retraction's version repeats the last published round, so that round's retired key signed it. Evidence with a
retired key may be forged, and only raises an alert. The witness's copy got the same verdict, although no token can write there.

**Fix.** Every known key is proof for the witness's copy. The newest round's key signs every retraction, as it already did
after a restore, so a site's copy is proof too. That removed a special case.

**Cost.** A client without the SDK must accept a later key on a retraction's version. The SDKs of 0.4.0 and 0.5.0 do.

**Tests.** `test_witness_proves_the_loss_of_a_version_that_a_retired_key_signed` in `tests/admin/test_witness_faults.py`, and the last
test of `tests/admin/test_rotation_rollbacks.py`.
