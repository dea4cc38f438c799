# A new combining rule disabled all alerts

**Found by:** a model that tested the teacher.

**How it showed:** The scores turned bad in the first round after the upgrade from 0.3.0. The AUROC
fell from 0.997 to 0.795 without an alert, and the bad teacher became the baseline.

**Cause:** Another `algorithm_version` discarded the whole baseline, with the previous version's
labels and the best scores.

**Fix:** Only the baseline of `drift` and the noise levels restart. A fall of the AUROC is dated
from the earlier baseline, so that its alert names the first bad version.

**Cost:** If the new rule itself moves the labels far, the upgrade raises `sudden_change`, which
`petrel teacher accept` ends.

**Test:** `test_first_version_of_a_new_rule_is_compared_with_the_earlier_ones` in
`tests/history/test_quality.py`.
