# A change after a replacement with withheld labels raised no alert

**Found by** a model that tested the teacher.

**How it showed.** A retraction restored a version that withheld a finding. The uploads that had raised `sudden_change` then raised none.

**Cause.** The history kept only the last label of each cell. That one was retracted, so it was discarded, and nothing was left to compare with.

**Fix.** At a replacement, the history reads the withheld cells from the earlier unretracted versions whose coverage is higher by over 0.4% of the images, also across proxy sets.

**Cost.** A retraction reads all manifests, and the sample of each such version.

**Test.** `test_version_after_a_replacement_is_compared_with_the_last_unretracted_labels` in `tests/history/test_retraction_reports.py`.
