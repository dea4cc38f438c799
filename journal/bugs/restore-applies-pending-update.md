# A backup between an update and its undoing withdrew images for ever

**Found by** a model that tested the operator's commands.

**How it showed.** A mistaken update kept 500 of 2,000 images, a backup ran, and the update was undone. After a
restore, undoing it again was refused, because 1,500 images "were withdrawn earlier".

**Cause.** The restore opened its first round with the pending set, before the operator could act.

**Fix.** That round takes the set and the reference labels of the backup's open round, and the update stays pending.

**The same mistake elsewhere.** The evidence of a rollback renumbers an empty round, which also applied a pending
update. It no longer does while the rounds are paused, which is how the manual says to keep an update undoable.
The acknowledgement did the same, and now asks for a confirmation instead.
`test_update_that_is_pending_in_a_rollback_can_be_undone_after_the_acknowledgement` failed before that.

**Second fix.** A model that tested this change enrolled a site again that had joined after the update. It got the
earlier set's array order. Giving it the postponed set's order failed: another model then enrolled a site that had
joined before the update. Neither order is certain, so such a site gets no array until it accepts a set, as
`test_site_that_joins_after_a_restore_with_a_pending_update_gets_no_array` shows.

**Cost.** One field in each proxy set. If the pending update withdraws images and is to stay, the confirmation asks to abandon the empty round.
`--publish-suspended` accepts that round with its images, as it does after a repeated update.
Another pending update applies one round later. Over 100 updates of one round do not fit the transaction, and apply at once.

**Tests.** The two tests with `pending_in_a_backup` in their names in `tests/admin/test_repeated_updates.py` failed before the fix.
