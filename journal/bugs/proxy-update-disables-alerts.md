# An update of the proxy set disabled all alerts

**Found by:** a model that tested the teacher.

**How it showed:** One image was added, and the scores turned bad in the same round. The AUROC fell
from 0.95 to 0.83 without an alert.

**Cause:** A new proxy set discarded the baseline with the previous version's labels, and reference
labels of another set were not used.

**Fix:** The baseline and the reference labels are converted between the sets. Earlier scores also
survive a change of the reference labels, on the images that remain.

**Cost:** The baseline also stores the labelled images.

**Test:** `tests/history/test_proxy_set_alerts.py`.
