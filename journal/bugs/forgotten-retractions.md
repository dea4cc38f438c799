# After 100 more retractions, a retracted version could be restored

**Found by:** a model that read the documented limit of 100 retractions per manifest.

**How it showed:** Version 2 was retracted, and 100 retractions later a retraction of version 3
published the labels of version 2 again. The history no longer marked it.

**Cause:** The cluster took the latest manifest's list for all retractions.

**Fix:** The retraction, the history and the SDK follow a full list to the manifest before its first
entry, which has the earlier ones. `petrel teacher list` joins the lists of the manifests it shows.

**Cost:** One more manifest is read per 100 retractions.

**Test:** `tests/admin/test_many_retractions.py`.
