# After a restore, retention with a long period ended the coordinator

**Found by.** A model that tested the metadata store.

**How it showed.** With a monthly period and `storage.teacher_retention_days`, each archival after a
restore ended the coordinator with `OverflowError`. A model that tested the operator's tools then showed
that a coordinator's clock, 31 days ahead after a restore, pruned every restored version.

**Cause.** A version's age multiplied the period, as a `timedelta`, by a difference of round
numbers. Across a jump that also removed the bound against a clock that runs ahead.

**Fix.** Ages are floats, and rounds are counted by their ordinals.

**Cost.** The outage before a restore adds at most one period for each round that opened, so older
versions are pruned that much later.

**Test.** `test_retention_counts_no_skipped_round` in `tests/admin/test_number_jumps.py`.

The finder's script passed after this fix. Since a restore needs `round resume --confirm-repeated`,
it exits with 2 unless that option is added.
