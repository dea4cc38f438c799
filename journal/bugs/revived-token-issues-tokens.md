# A revived operator token issued one that outlasted its revocation

**Found by:** a model that tested the fixes of recoveries.

**How it showed:** A restore revived a revoked operator token, which added another operator. That one
still worked after the revocation was repeated and the recovery confirmed.

**Cause:** The confirmation guarded only the end of the pause.

**Fix:** During a fork or an unconfirmed recovery, issuing any token and pruning need the cluster key.
A rollback that nothing has revealed yet is not covered.

**Second fix:** A model that tested the fixes shortened the retention with such a token, and the versions
were deleted after the confirmation. That, and a lower `storage.kept_state_count`, now need the key too.
The last test of `tests/admin/test_revoked_tokens.py` shows it.

**Cost:** Enrolments and rotations in that time need the cluster directory.

**Test:** `test_token_alone_neither_issues_tokens_nor_prunes_during_a_recovery` in
`tests/admin/test_lost_changes.py`.
