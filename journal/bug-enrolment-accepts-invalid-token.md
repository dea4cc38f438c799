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
