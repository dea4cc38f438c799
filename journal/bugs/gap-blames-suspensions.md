# A gap was blamed on suspended sites that could not close it

**Found by:** a model that tested the dashboard in a browser.

**How it showed:** 22 sites scored a finding. Six others were suspended and named as the cause, but
resuming them changed nothing.

**Cause:** Every suspended site counted as a missing vote.

**Fix:** Only those count that uploaded and scored the finding, unless the roster has no quorum
without the suspended sites. The combining rule therefore keeps the category `abstained` for a site
that may not vote.

**Cost:** `Aggregator` reports `abstained` instead of `not_permitted` for a site that is both.

**Test:** `tests/dashboard/test_remedies.py`, on a real node in Chromium.
