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

**Cost.** One confirmation, if the pending withdrawal was never undone.

**A close before the evidence.** Only the publication waited for the witness, so a round that was due in the copy closed
and applied the update while the witness was being read. A close with a pending update now waits too, for at most 15 s
after a start. Waiting for a successful read was rejected, because an outage of the bucket must stop no round.
`test_round_with_a_pending_update_waits_for_the_witness` fails without the wait.

Without a witness, the restored machines have exactly the state of machines that were switched off at the time of the
copy, and those must apply the update. So the evidence now takes it back: if the open round has no receipt, and opened
with a new set after the lost document was signed, its replacement has the previous round's set, and the update is
pending again. An SDK site presents its evidence before it uploads.

**What remains.** A round with a receipt keeps its set, because that receipt must count and names the set. A site without
the lost document can thus still make the update final, and so can an acknowledgement without a document. The last test of
`tests/admin/test_repeated_updates.py` has both outcomes.

A later model looked for a small fix, by reading only, and found none. Before the evidence, the cluster cannot refuse that upload, because it cannot
tell itself from one that was only switched off. After it, abandoning the round discards a confirmed receipt. Keeping the round publishes a version
without the images, and undoing the update would then have to return withdrawn images to the set, which every update refuses.

**Tests.** In `tests/admin/test_repeated_updates.py`, the unpaused case of
`test_update_that_is_pending_in_a_rollback_can_be_undone_after_the_acknowledgement` and the two tests after it fail on 0.5.0.
