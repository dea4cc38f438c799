# A rollback applied a proxy-set update that had been undone

**Found by** a model that tested the operator's commands.

**How it showed.** The data directories were copied between a mistaken update and its undoing. After a return to the
copies, 1,500 of 2,000 images were withdrawn for ever, before an operator could act.

**Cause.** The evidence of a fork replaces an empty open round, and the new round took the newest set. So did the
acknowledgement. [The earlier fix](restore-applies-pending-update.md) kept the update pending only in a paused copy.

**Fix.** The evidence always keeps the update pending. The acknowledgement pauses for a confirmation if a pending update
withdraws images, unless the audit log has an update from after the detection: that one is the operator's current choice.
Pausing in every case was rejected, because each repeated withdrawal would then need a confirmation and an abandoned round.

**The same mistake elsewhere.** An open round with receipts keeps its number, but it closed on schedule during the fork,
and the next round applied the update. It now stays open while a fork is recorded and an update is pending.

**Cost.** One confirmation, if the pending withdrawal was never undone. A round that closes before any evidence has
arrived still applies the update.

**Tests.** In `tests/admin/test_repeated_updates.py`, the unpaused case of
`test_update_that_is_pending_in_a_rollback_can_be_undone_after_the_acknowledgement` and the two tests after it fail on 0.5.0.
