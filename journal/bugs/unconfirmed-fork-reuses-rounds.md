# A rollback whose evidence had a retired key reused round numbers

Partly superseded by [the recovery path](../recovery-path.md).

**Found by.** The project's own analysis, which had documented it as a limit.

**How it showed.** The keys were rotated after a rollback. A site's lost manifest raised the version
numbers, but the cluster issued receipts under the lost round numbers again, and its privacy loss
lacked the lost history.

**Cause.** Such a manifest may be forged with a leaked key, so it was given as little effect as
possible.

**Fix.** Round numbers now jump too, and an open round without receipts gives up its number.

**Second fix.** At first the numbers stayed while an enrolment or a departure was scheduled, because a jump
would let a forger advance it. The jump is now recorded, and a schedule that names a skipped number moves
with it, so it applies after the same count of rounds. We rejected rewriting the sites, because a large batch
of them does not fit one transaction.

**The privacy loss is open** until the operator acknowledges the fork. A forged manifest and a real
one are indistinguishable. Charging at once would let a leaked key raise the signed ledger for ever,
and a refund at the dismissal would make the ledger go backwards.

**Cost.** A forger can make one empty round be abandoned for each dismissal. There is the table
`schedule-shifts`, and `site list` then shows another round number than the operator gave.

**Test.** `test_manifest_of_*` in `tests/admin/test_fork_reports.py`. The second is expected to fail. The third
and `test_forged_manifest_advances_no_join_or_departure` failed before the second fix.
