# A new retention freed nothing once full disks had stopped the rounds

**Found by** a model that followed the remedies for a full disk.

**Symptom.** The manual offers `storage.teacher_retention_days` to free space. While no round finished,
setting it deleted no version.

**Cause.** Only the archival of a round applied it.

**Fix.** The coordinator also applies a changed value, except during an unconfirmed recovery. Ages still
count only up to the latest publication, so that a clock that jumps ahead deletes nothing.

**Cost.** A mistyped value deleted labels at once, so [a later fix](retention-precedes-its-round.md) waits
until the next round opens.

**Test.** `admin/test_retention_setting.py`.
