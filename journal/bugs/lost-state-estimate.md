# Not reproduced: the estimate for a history that began with a lost state

**Reported by** a model that [checked the privacy ledger](../independent-check-0.5-rule.md), without a test.

**The report.** A restore loses the latest state, so the next version reserves the first releases again. If that version
is lost too, the estimate would omit this charge.

**Result.** It does not. `estimate_lost_history` charges the reserve to every lost continuation, and a cell's first
releases in one continuation are bounded by one reserve, whether its state was lost or not. With noise for small networks, the ledger
had a rho of 5,119,975 after the first restore, and 6,639,968 after one more version, of which 1,439,993 was the reserve.
After the loss of that version, the estimate was 6,639,968, both for a restore and for a rollback without evidence.
A second reserve would only overstate the loss, so the code is unchanged.

**Test.** `test_estimate_covers_the_first_releases_of_a_history_that_began_with_a_lost_state` in
`tests/admin/test_lost_files.py`. It passes on 0.5.0 too.
