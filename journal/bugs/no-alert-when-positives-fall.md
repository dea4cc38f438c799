# All positives fell below 0.5 without an alert

**Found by:** a model that tested the teacher.

**How it showed:** The labels of a tenth of the images fell from 0.95 to 0.37, and every distance
stayed far below its limit.

**Cause:** The distance ignores scale, and a move of one mode of a bimodal teacher is a change of
scale. The mean's odds changed less than threefold.

**Fix:** A third measure compares the sorted labels. Its limit is 0.3 for one version, and rises
from 0.34 to 0.47 for the drift.

**Cost:** The limit rests on little data: one simulated network of 12 distilling sites reached at
most 0.10 at five checks in 60 versions. A version's summary has the field `shift_drift`.

**Test:** `tests/history/test_quality.py`.
