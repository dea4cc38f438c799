# A backtick in a site's name was read as markup

**Found by:** a model that tested the dashboard in a browser.

**How it showed:** The remedy of a pause showed part of a suspended site's name as code.

**Cause:** Remedies mark commands with backticks, and two of them contained a name.

**Fix:** Names are in a problem's details, which are plain text. The remedy for a node that does not
answer also became `systemctl restart`, because `start` does nothing to one that hangs.

**Cost:** None.

**Test:** `tests/dashboard/test_states.py`, in Chromium.
