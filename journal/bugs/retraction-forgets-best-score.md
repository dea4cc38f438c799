# Any retraction discarded the best AUROC

**Found by:** a model that tested the teacher.

**How it showed:** The AUROC fell slowly from 0.948 to 0.859. One version in the middle was
retracted for another reason, and `falling_score` never fired.

**Cause:** Every replacement cleared the best scores of all findings. `teacher accept` likewise
discarded the score of the accepted version.

**Fix:** The baseline records the version of each finding's best score, and a retraction discards
only the scores that it covers. The replacement then has the best score, since no second best is
kept. An accepted version has the best score until a later one exceeds it.

**Cost:** The baseline stores one more number for each finding.

**Test:** `test_retraction_discards_only_a_best_score_that_it_covers` and
`test_accepted_version_has_the_best_score_so_far` in `tests/history/test_quality.py`.
