# A restore ended every group limit

**Found by.** A model that tested the operator's tools.

**How it showed.** Six colluding sites were limited until round 25. After a restore, `status` still
listed the group, but the next round counted its votes without a limit.

**Cause.** A limit ended at an absolute round number, and the numbers jump by about 63 million at a
restore or a fork.

**Fix.** Opening a round records any skipped numbers in `ROUND_GAPS`, and
`metadata/round_ordinals.py` subtracts them. Limits are stored and compared as ordinals, and the
status converts them back. The lag of the collusion scans uses ordinals too. Stored limits need no
migration, because a cluster without recorded gaps has ordinals equal to its numbers.

The report proposed to shift the limits at the restore or the acknowledgement. That misses the jump
at a fork's detection, and a scan that ends after the shift.

**Cost.** One record for each jump. A limit that a restore under an earlier release has ended
returns only with the next scan that finds the group.

**Test.** `tests/admin/test_number_jumps.py`.

The finder's script passed after this fix. Since a restore needs `round resume --confirm-repeated`,
it exits with 2 unless that option is added.
