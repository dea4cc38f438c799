# The offered retraction left most of a gradual change

**Found by:** a model that tested the dashboard in a browser.

**How it showed:** A finding degraded from version 32, and the page offered to retract from version
40. After that, 70% of the loss remained, and no alert.

**Cause:** An alert named the version that passed its limit.

**Fix:** An alert of drift or a falling score names the knee of the recorded figures, and lasts
until that version is retracted. The knee of the drift's square root was tried first, and came too
late after a short history, because the step from the baseline to the noise dominated. The first versions of a
change can stay, if they moved the labels no more than the noise does.

**Cost:** The estimate can include some healthy versions. A version's summary has the field
`odds_drift`.

**Test:** `tests/dashboard/test_remedies.py` and `tests/history/test_onsets.py`.
