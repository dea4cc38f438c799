# A token published at any rate by raising the period

**Found by** a model that tested access control.

**Symptom.** Raising `round.period_seconds` by milliseconds gave 30 versions in 46 s. A restore then
reported a privacy loss of 190.3 instead of 239.1.

**Cause.** A higher period counted as safe. But windows begin at multiples of the period since 1970,
so any change can begin one at once.

**Fix.** Every change of the period needs the cluster key. The client records it in the cluster
directory as an early close, so a restore charges one more version for it.

**Rejected.** A minimum distance from the previous window is bypassed by abandoning a round.

**Cost.** A token alone can no longer raise the period.

**Tests.** `test_every_change_of_the_period_needs_the_key_and_counts_as_an_early_close` in
`tests/admin/test_request_authorization.py`.
