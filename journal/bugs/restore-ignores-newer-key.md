# After a restore from before a rotation, the retired key signed

**Found by.** A model that tested the operator's tools.

**How it showed.** The backup and the copy of the cluster directory both preceded `rotate-keys`. The
restored cluster ignored the newer key that the sites presented. Every upload ended with an
unverifiable receipt, and `status` exited with 0.

**Cause.** A key counted as acknowledged if its first round was among the lost numbers. A restore
gives up all numbers up to the clock's, also those of a rotation that it does not know.

**Fix.** `is_rotation_lost` compares keys by identity. A presented key is harmless if it is in use,
if `secrets.toml` has it before a key in use or names it as replaced by one, or if this history
generated a key after the recovery that gave up the presented key's round.

The report proposed to accept any generation with a later first round. That fails if the directory
has the first of two lost rotations, because the restore reinstates that key under the clock's
number. In that case every signature verifies, so the SDK never presented its newer key either. It
now presents all its keys when it learns that a version is lost, or that the cluster's list of keys
has changed and lacks one.

**Cost.** Such a restore stops at the first witness, until `teacher acknowledge-fork`. While a
site's newest version is a lost one, each of its uploads costs one more request for each rotation
that it knows.

**Test.** `test_restore_with_an_older_cluster_directory_stops_at_a_sites_newer_key` in
`tests/admin/test_lost_keys.py`.

The finder's script passed after this fix. Since a restore needs `round resume --confirm-repeated`,
it exits with 2 unless that option is added.
