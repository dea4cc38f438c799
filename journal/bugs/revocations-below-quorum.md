# Revocations took a roster below its quorum without a warning

**Found by:** a model that tested the dashboard in a browser.

**How it showed:** Three of 26 approved sites were revoked, and 24 were needed. The page showed no
problem, and later said to ask missing sites, of which it listed none.

**Cause:** A revoked site stays enrolled in the open round, and counted as a possible vote.

**Fix:** The forecast omits revoked sites without an upload, and also warns of suspensions. A
published gap omits absent sites that have left.

**Cost:** None.

**Test:** `tests/dashboard/test_remedies.py`, on a real node in Chromium.
