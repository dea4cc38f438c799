# After a restore, an undone update hid a withdrawal

**Found by** a model that tested the operator's commands.

**How it showed.** An update that replaced 100 images was undone, and made again after a backup. After the restore,
the operator repeated it. `round resume --confirm-repeated` succeeded, and the next version had trusted labels for
all 100 withdrawn images.

**Cause.** The check counted the keys that had been assigned since the round's set as added images. The images of
an undone update already have keys, so they cancelled the withdrawals. The same count could refuse a pure addition,
and guarded retractions.

**Fix.** An update compares its image keys with those of the open round, and records whether it withdraws any.

**Second fix.** A set from an earlier release lacks that record, and was at first still judged by the count. A model
that tested the fix restored a backup of 0.3.0 with such an update [pending](restore-applies-pending-update.md),
and the images returned. Such a set now counts as withdrawing images unless it has every key ever assigned.

**Cost.** One field in each proxy set. For a pending set of an earlier release, the confirmation can ask to abandon
the round although nothing is withdrawn.

**Tests.** The first two tests of `tests/admin/test_repeated_updates.py` failed before the first fix, and the last
one before the second.
