# `site add --reuse-credentials` reported success for an invalid token

**Found by** a model that tested the fixes of restores.

**Symptom.** After a restore had invalidated a replaced token, the command accepted the old file as
"already enrolled", and the token got 401.

**Cause.** A recovery deletes the token and keeps the site, and the enrolment compared only the site.

**Fix.** The enrolment refuses that token, and names `site rotate`. The site stays enrolled, because the
cluster directory does not record whether its token was revoked or replaced.

**Cost.** None.

**Test.** `test_acknowledgement_invalidates_the_tokens_that_a_rollback_revived` in
`tests/admin/test_revoked_tokens.py`.

**A worse form.** A model that tested the access control enrolled and revoked a site after the backup. The
restored cluster knew neither, so the same command made the revoked token valid again. The client now
refuses a token that the cluster directory lists. The commands of 0.3.0 do not read that list.
`test_reused_credentials_do_not_revive_a_token_that_was_revoked` shows it.
