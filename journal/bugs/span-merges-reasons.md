# A site's reason for being ignored had another reason's first round

**Found by:** a model that tested the dashboard in a browser.

**How it showed:** A site that was suspended from round 7 and constant from round 9 read "Ignored
since round 7. Its scores do not vary".

**Cause:** A span continued while its effect stayed the same.

**Fix:** It continues only while its category does.

**Cost:** Spans that 0.3.0 recorded keep their first round until their category changes.

**Test:** `tests/dashboard/test_remedies.py`, on a real node in Chromium.
