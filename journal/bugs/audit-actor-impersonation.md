# An operator could appear in the audit log as the cluster

**Found by** a model that tested access control.

**Symptom.** A token added an operator named `cluster key`, whose actions then looked like those of
a recovery.

**Cause.** No name was reserved.

**Fix.** New operators cannot be named `cluster key`, `coordinator` or `restore`.

**Cost.** Those names are refused. Existing operators keep theirs.

**Tests.** `test_operator_cannot_have_a_name_that_the_audit_log_reserves` in
`tests/admin/test_request_authorization.py`.
