# After a restore, an undone update hid a withdrawal

**Found by** a model that tested the operator's commands.

**How it showed.** An update that replaced 100 images was undone, and made again after a backup. After the restore,
the operator repeated it. `round resume --confirm-repeated` succeeded, and the next version had trusted labels for
all 100 withdrawn images.

**Cause.** The check counted the keys that had been assigned since the round's set as added images. The images of
an undone update already have keys, so they cancelled the withdrawals. The same count could refuse a pure addition,
and guarded retractions.

**Fix.** An update compares its image keys with those of the open round, and records whether it withdraws any.

**Cost.** One field in each proxy set. A set from an earlier release lacks it, and is still judged by the count.
That matters only if a recovery finds a round unpublished that precedes an update from before the upgrade.

**Tests.** The first two tests of `tests/admin/test_repeated_updates.py` failed before the fix.
