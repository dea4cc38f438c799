# A retraction could not be repeated after a prune

**Found by** a model that tested the teacher.

**How it showed.** The retention pruned the version that `teacher retract 6` had restored. The repeated command failed, and advised withholding every label.

**Cause.** It did not use the replacement, which has the same labels.

**Fix.** If the version to restore is pruned, the retraction takes the labels from its last replacement.

**Cost.** None.

**Test.** `test_retraction_can_be_repeated_after_a_prune_of_its_restored_version` in `tests/history/test_pruning.py`.
