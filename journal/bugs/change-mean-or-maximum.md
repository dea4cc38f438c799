# The dashboard and the history command gave different changes

**Found by:** a model that tested the dashboard in a browser.

**How it showed:** With one of four findings poisoned, the page showed 0.035 and the command 0.136.

**Cause:** The page took the mean of every figure, and the command the largest change.

**Fix:** Both take the largest.

**Cost:** None.

**Test:** `tests/dashboard/test_states.py`, in Chromium.
