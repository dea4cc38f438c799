# After a lost response, three commands misreported their effect

**Found by** a model that tested the access control.

**How it showed.** `proxy-set update` printed "No change" although it withdrew images. `operator
recover` named no revoked token. `operator revoke` of the caller's own name failed, and did not record
the token.

**Cause.** The retry was answered like a request without an effect, or with `invalid_token`.

**Fix.** The cluster stores the results of the last update and the last recovery, and returns them to a
retry. A revocation of the caller's own name that gets `invalid_token` records the token, and the
command succeeds if the token was valid at its start.

**Second fix.** A model that tested the first found that a new `recover_operator()` call with the current
token returned the earlier names, and revoked nothing. Only the same request ID now gets them, and a new one
revokes the other tokens.

**Cost.** Two small records in etcd.

**Test.** `test_retried_*` in `tests/admin/test_overlapping_commands.py`.
