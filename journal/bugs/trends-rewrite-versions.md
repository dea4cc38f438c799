# The charts did not show each version's own figures

**Found by:** a model that tested the dashboard in a browser.

**How it showed:** An earlier version read an AUROC of 0.737 instead of 0.920. After a finding was
added, earlier coverage was blank.

**Cause:** The charts drew the series that is adjusted for withheld cells and restricted to the
newest findings.

**Fix:** They draw the recorded figures. Only "better" and "worse" of the two scores use the
adjusted series.

**Cost:** None.

**Test:** `tests/dashboard/test_states.py`, in Chromium.
