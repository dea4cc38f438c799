# A version that withheld a finding ended the search for an inversion's start

**Found by** a model that tested the teacher.

**How it showed.** The offered retraction restored a version that withheld the inverted finding. With only correct votes, the next version had 2,606 wrong trusted labels of 3,000.

**Cause.** The search took a version without a score for a correct one, but a withheld cell keeps its state.

**Fix.** The search skips versions that have no trusted label for the finding. If it ends at pruned labels, the alert names the first version; a model that tested the first fix found that case. A better recorded score prevents that, as another such model required.

**Cost.** None.

**Test.** `test_inversion_is_dated_before_a_version_that_withholds_its_finding` in `tests/history/test_retraction_reports.py`. A first form of it passed without the fix, because the exponential search stepped over that version.
