# A kept round repeated a version that the lost history had retracted

A model that tested the operator's tools suspected it on f2f8e52e, from the code.

**How it showed.** The disks were copied while a round had receipts. Its version was published and retracted, and the disks returned to the copy. The evidence listed the retraction, but `acknowledge-fork` kept the round and paused nothing.

**Cause.** A retraction of only lost versions counted as needing no repetition. That holds after a restore, which has no uploads, but a rollback keeps them.

**Fix.** If the evidence retracts any lost version and a round is kept, the acknowledgement pauses the rounds and names the command that abandons each. A manifest does not say which rounds the retracted versions had, so the pause can be needless. Abandoning the rounds at once would discard receipts in that case.

**Cost.** One confirmation.

**Test.** `test_kept_round_waits_if_the_lost_history_retracted_its_version` in `tests/admin/test_lost_changes.py`.

**Open.** A second model presented the retraction only after the acknowledgement, and the kept round was published without a pause. Only the
acknowledgement makes this check. The late path needs it too, with a record so that it pauses once. It has an expected-to-fail test.
