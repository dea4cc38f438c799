# A thief kept access after `operator recover`

**Found by** a model that compared the documents with the promises, and by one that tested access
control.

**Symptom.** Read-only tokens and site tokens that a stolen token had issued still worked. The
recovery also confirmed the changed sites.

**Cause.** It revoked only the role `operator`.

**Fix.** It revokes read-only tokens too. A first fix also recorded and invalidated each site token
that was issued without the cluster key; now [none can be](token-can-remove-one-site.md).
`--keep-other-tokens` serves an operator who has only lost a token. That is a query parameter, so a
proof now covers the query.

**Cost.** By default, monitoring needs new tokens. Site tokens that a thief issued under 0.3.0 stay
valid until they are rotated. A program that signs a request with a query must now include the query.

**Tests.** The first two tests of `tests/admin/test_stolen_credentials.py`.

At first the wider revocation was the API's default. A model that reviewed it found that the command
of 0.3.0 then locked sites out without naming them. The request must now ask for it with
`revoke_other_tokens`, as the new command does.
