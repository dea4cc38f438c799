# A failed screening was not repeated

**Found by:** a model that tested the storage and the rounds.

**How it showed:** After a suspension and one more upload, enough uploads passed, but the round
stayed open.

**Cause:** The coordinator remembered a failure by the number of voting uploads, which had not
changed.

**Fix:** It remembers the number of all uploads, which only grows, and the revision of the sites.
The pause after a failure is also capped at 10 s, because a stalled disk could make it minutes long.

**Cost:** None.

**Test:** `tests/admin/test_round_quorum.py`.
