# A restore without the privacy events understated the loss

Partly superseded by [the recovery path](../recovery-path.md).

**Found by.** The project's own analysis, which had documented it as a limit.

**How it showed.** The noise was lowered after the backup and after the copy of the cluster
directory. The restore charged the lost versions at the old noise. A site's manifest raised the loss
only up to that manifest.

**Cause.** The record of a lost history did not say which settings its estimate had assumed.

**Fix.** It now does. A presented manifest with less noise, a larger radius or a shorter period
charges all versions from it until the recovery at its settings. SDK sites present their newest
manifest before each upload.

**This is partly open.** Until then, the inputs equal those of a cluster that never lowered its
noise. Settings allow practically no noise, so the only safe default would report no privacy after
every restore.

**Cost.** `LostHistory` has the field `assumed_settings`.

**Test.** The first two tests of `tests/admin/test_older_cluster_directory.py`. The one without a
witness is expected to fail.
