# A smaller roster was offered although it could not lower the quorum

**Found by:** a model that tested the dashboard in a browser.

**How it showed:** 25 sites uploaded and 2 abstained, with a quorum of `min_contributors`, 24.

**Cause:** Each gap reason had one fixed remedy.

**Fix:** The remedy first asks any missing sites. It offers a roster only if the rule's own
functions give that roster a lower quorum, which its votes reach.

**Cost:** None.

**Test:** `tests/dashboard/test_remedies.py`, on a real node in Chromium.
