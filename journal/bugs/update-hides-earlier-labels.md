# A repeated update let a restore publish with replaced reference labels

**Found by** a model that tested the operator's commands.

**How it showed.** After a restore, the operator repeated a correction of the reference labels and an addition of
images. `round resume --confirm-repeated` accepted the round that had opened with the wrong labels.

**Cause.** An update converts the labels and so changes their ID. The check therefore skipped rounds on an earlier set.

**Fix.** Such a round's labels are compared with those from before the conversion, which an undo already needs. A
replacement also records them while a closed round has an earlier set.

**Cost.** Labels that are set after the update count as replaced even if they equal the converted ones.

**Test.** `test_repeated_update_hides_no_earlier_reference_labels` in `tests/admin/test_repeated_updates.py` failed
before the fix.
