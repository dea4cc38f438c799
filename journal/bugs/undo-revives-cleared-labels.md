# An undone proxy-set update revived cleared reference labels

**Found by:** a model that tested the fix for [lost reference labels](undo-loses-reference-labels.md).

**How it showed:** An update withdrew all 112 labelled images, `reference-labels clear` succeeded,
and the undo of the update brought the 112 labels back.

**Cause:** A command that left the next round's labels unchanged wrote nothing, so `LABEL_ORIGIN`
still named the earlier labels.

**Fix:** While an update is pending, setting or clearing the labels makes them the origin. Deleting
the origin would not suffice, because an undo then falls back to the open round's labels.

**Cost:** Such a command needs the cluster key once an upload is saved, like any change of the labels.

**Test:** `test_undo_revives_no_labels_that_were_replaced_after_the_update` in
`tests/admin/test_proxy_set_recovery.py`.
