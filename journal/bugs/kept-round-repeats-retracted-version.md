# A kept round repeated a version that the lost history had retracted

A model that tested the operator's tools suspected it on f2f8e52e, from the code.

**How it showed.** The disks were copied while a round had receipts. Its version was published and retracted, and the disks returned to the copy. The evidence listed the retraction, but `acknowledge-fork` kept the round and paused nothing.

**Cause.** A retraction of only lost versions counted as needing no repetition. That holds after a restore, which has no uploads, but a rollback keeps them.

**First fix.** If the evidence retracted any lost version and a round was kept, the acknowledgement paused the rounds. A manifest does not say which rounds the retracted versions had, so the pause can be needless. Abandoning the rounds at once would discard receipts in that case.

**What that missed.** A second model presented the retraction only after the acknowledgement, and the kept round was published without a pause. The model that fixed this found two more gaps. The round can already be published when the evidence arrives, which moving the check into the late path would not have covered. And a pause has one reason, so a revoked token in the same round hid the retraction, and its override published the round.

**Fix.** The acknowledgement records each kept round, and its publication adds the version. Evidence at any time marks the unpublished ones, which pauses the rounds and blocks the confirmation under its own cause, `retracted-uploads`. The confirmation deletes the marked records, so the same manifest pauses only once. A published one becomes an ordinary lost retraction of its new version.

**Rejected, without a measurement.** Deriving the kept rounds from their numbers, without a record. The archive would then be searched for their versions whenever a site presents the manifest, and pausing once needs a record anyway.

**Cost.** One abandonment or override, even if the retracted versions came from later rounds. The operator of the drawn fault sequences now passes that override, after checking that a retraction was lost.

**Limit.** Late evidence that a retired key signed pauses nothing, because it may be forged. It is reported only if it is presented after the round's publication.

**Tests.** The five tests with `kept_round` in their names in `tests/admin/test_lost_changes.py`. The three for the gaps above failed on the first fix.
