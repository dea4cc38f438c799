# A stolen token kept `operator recover` from finishing

**Found by** a model that tested access control.

**Symptom.** The token changed a setting 27 times a second. With 50 ms of round trip, the recovery
still ran after 60 s.

**Cause.** Each change replaced the challenge that the recovery had to sign.

**Fix.** The recovery has its own challenge, which only a recovery or a lost history replaces.

**Cost.** One record. Other commands can still be postponed in this way until the token is revoked.

**Tests.** `test_thief_cannot_postpone_a_recovery_with_changes` and
`test_proof_of_a_recovery_cannot_be_replayed` in `tests/admin/test_stolen_credentials.py`.
