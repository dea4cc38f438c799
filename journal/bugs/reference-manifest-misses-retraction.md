# A node's reference manifest missed retractions

A model that tested the operator's tools suspected it on f2f8e52e, from the code.

**How it showed.** After a retraction, the reference directory still had the retracted version. After a return to a volume snapshot, the node could therefore not show that the retraction was lost.

**Cause.** The copy was replaced only if the cumulative privacy loss rose, and a retraction or a later part of a cycle can leave that unchanged.

**Fix.** Among equal losses, the higher version wins.

**Cost.** One small synced write for each such version.

**Test.** `test_lost_retraction_is_reported_although_it_adds_no_privacy_loss` in `tests/admin/test_reference_manifest.py`.
