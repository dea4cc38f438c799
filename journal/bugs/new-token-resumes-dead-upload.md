# After a rotation, the new token's retry got `invalid_token`

**Found by** a model that tested access control.

**Symptom.** A site's token was rotated during a resumable upload. The retry with the new token sent
the whole body, and was refused.

**Cause.** It resumed the attempt of the old token, on which the commit is conditional.

**Fix.** The rotation aborts the site's live attempts.

**Cost.** None.

**Tests.** `test_new_token_does_not_resume_an_upload_that_cannot_commit` in
`tests/admin/test_request_authorization.py`.
