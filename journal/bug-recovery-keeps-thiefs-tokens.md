# A thief kept access after `operator recover`

**Found by** a model that compared the documents with the promises, and by one that tested access
control.

**Symptom.** Read-only tokens and site tokens that a stolen token had issued still worked. The
recovery also confirmed the changed sites.

**Cause.** It revoked only the role `operator`.

**Fix.** It revokes read-only tokens too. The cluster records each site token that is issued without
the cluster key, and the recovery invalidates those, in batches that fit a transaction. The sites
stay enrolled, and the command names them. It no longer restarts the count of changed sites.
`--keep-other-tokens` serves an operator who has only lost a token. That is a query parameter, so a
proof now covers the query.

**Cost.** By default, monitoring and those sites need new tokens. Site tokens that 0.3.0 issued are
not recorded. A program that signs a request with a query must now include the query.

**Tests.** The first two tests of `tests/admin/test_stolen_credentials.py`.

At first the wider revocation was the API's default. A model that reviewed it found that the command
of 0.3.0 then locked sites out without naming them. The request must now ask for it with
`revoke_other_tokens`, as the new command does.
