# Retries of an old key aborted the site's current upload

**Found by:** a model that read the core's code, as a lead. It was reproduced only in the test.

**How it showed:** Two retries of an archived idempotency key ended the site's upload in progress.

**Cause:** Each was registered as an attempt before the archive was searched, and a site has only
two.

**Fix:** If the site has a live attempt, the archive is also searched first.

**Cost:** One more look-up for such a site.

**Test:** `tests/server/test_receipts.py`.
