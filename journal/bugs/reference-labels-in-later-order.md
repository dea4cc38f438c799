# Reference labels were stored under the images of a later proxy set

**Found by** a model that tested the core.

**How it showed.** An update that kept the shape committed while `reference-labels set` read its file.
Both commands succeeded, and other images and findings had the labels.

**Cause.** `set_reference_labels` sent the array under the ID of the newest set, not of the set whose
order it had.

**Fix.** The client remembers the set that it last downloaded, or has since sent itself, and refuses
labels if another has replaced it. That covers programs too.

**Cost.** A program must download the set again after another client's update.

**Test.** `test_reference_labels_are_not_stored_in_the_order_of_a_later_set` in
`tests/admin/test_overlapping_commands.py`.
