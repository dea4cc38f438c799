# A token that had been issued twice survived a recovery

**Found by** a model that tested the access control.

**How it showed.** An operator without the cluster key added a token, revoked it and added it again. After a
backup, the administrator revoked it with the key. A restore or an acknowledged fork left it valid, although
the cluster directory listed it.

**Cause.** A recovery skipped a token that its backup or copy listed as both revoked and valid, so that a
token that was issued again would stay. It could not tell a second revocation from the first.

**Fix.** The cluster refuses to issue a token that it lists as revoked, and a recovery skips none.

**Cost.** A program that passes its own `token` cannot use a revoked one again.

**Test.** `test_revoked_token_cannot_be_issued_again` in `tests/admin/test_revoked_tokens.py`.

A restore did not list the tokens that it deleted, so those could still be issued again. It now does, as
`test_token_that_a_restore_invalidated_cannot_be_issued_again` shows.
