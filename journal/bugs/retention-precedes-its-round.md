# A retention deleted labels before the round from which it was said to apply

**Found by** two models, which tested the core and the teacher.

**How it showed.** `config set` printed that the value applies from the next round. It was corrected
seconds later, in the same round, and most versions already answered 410.

**Cause.** [An earlier fix](retention-needs-a-round.md) applied the stored value at once. An
archival also used the next round's `storage.kept_state_count`.

**Fix.** A deletion must satisfy the settings of both the open round and the next. If full disks let no
round finish, `round abandon` opens the next one, and the retention then applies without an archival.

**Cost.** A retention alone no longer frees a full disk; `teacher prune` does.

**Test.** `tests/admin/test_retention_setting.py`. It and one test of `tests/history/test_pruning.py`
had expected the early deletion, and now first open the next round.
