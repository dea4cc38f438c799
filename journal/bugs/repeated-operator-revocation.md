# A repeated `operator revoke` failed, and never recorded the token

**Found by:** a model that tested the access guards.

**How it showed:** The revocation committed, and its response was lost. The repetition said that no such
operator exists. After a restore from an earlier backup, the token worked again.

**Cause:** The command refused an unknown name before it copied the hashes to `revoked-tokens/`.

**Fix:** It continues if the audit log has a revocation of that name. A misspelt name is still refused.

**Cost:** For a name that is no current operator, the command reads the audit log.

**Test:** `test_repeated_operator_revocation_records_the_token` in `tests/admin/test_repeated_credentials.py`.

A model that tested the access control then found that `operator revoke Dana` succeeded while `dana` kept
her token, if a `Dana` had once been revoked. The command now fails and names the current spelling. The last
test of that file shows it.
