# A stolen token kept `operator recover` from finishing

**Found by** a model that tested access control.

**Symptom.** The token changed a setting 27 times a second. With 50 ms of round trip, the recovery
still ran after 60 s.

**Cause.** Each change replaced the challenge that the recovery had to sign.

**Fix.** The recovery has its own challenge, which only a recovery or a lost history replaces.

**Cost.** One record.

**The same mistake elsewhere.** A token could also postpone the rotation or revocation of a site
token. It now replaces only the challenge for settings, and a change that needs the key may follow
any action without a proof (`test_token_cannot_postpone_the_rotation_of_a_site_token`).

A token can still delay changes of what it may change itself, such as the settings, or compete for
the record of recent actions. No order of commits could help, because it can also undo those changes
or revoke their operator. The remedy is its revocation, which nothing postpones.

**Tests.** `test_thief_cannot_postpone_a_recovery_with_changes` and
`test_proof_of_a_recovery_cannot_be_replayed` in `tests/admin/test_stolen_credentials.py`.
