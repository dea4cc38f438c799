# One wrong clock dated the receipts

**Found by:** a model that tested the core.

**How it showed:** A node with a wrong clock signed receipts whose `saved_at` was years off.

**Cause:** The gateway read its own clock, as [the publisher had](manifest-has-coordinator-clock.md).
So did the acceptance of a proxy set, whose timestamp orders acceptances after a restore.

**Fix:** Both use the time that the nodes agree on.

**Cost:** None. A node uses its own clock until a majority has first reported theirs.

**Test:** `test_gateway_clock_dates_no_receipt_or_acceptance` in `tests/faults/test_round_deadlines.py`.
