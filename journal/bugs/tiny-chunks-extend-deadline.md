# Tiny chunks earned a site a later deadline

**Found by:** a model that read the core's code, as a lead. It was reproduced only in the test.

**How it showed:** The processing time of each chunk counted as a delay by the cluster, so many tiny
ones added up.

**Cause:** Every moment in which a session was busy counted.

**Fix:** A step of under a millisecond does not count.

**Cost:** An honest upload is credited up to a millisecond less per chunk.

**Test:** `tests/server/test_upload_session.py`.
