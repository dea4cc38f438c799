# The roster remedy did not shrink the roster

**Found by:** a model that tested the dashboard in a browser.

**How it showed:** `petrel site approve SITES --finding F` left all 60 sites on the roster of F, and
took every other finding from the named sites.

**Cause:** The command replaces a site's findings, and no command edited one finding's roster.

**Fix:** `site approve` has `--add` and `--withdraw`, and the problem names the command. A first
version also filled in the sites, which was [unsafe](roster-from-uploads.md).

**Cost:** Two options.

**Test:** `tests/dashboard/test_remedies.py`, on a real node in Chromium.
