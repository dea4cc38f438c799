# `operator recover` never ended during an unconfirmed recovery

**Found by** a model that wrote a test for restores.

**Symptom.** After a restore, and before its confirmation, the command sent requests without end.

**Cause.** It issues a token, which during a recovery needs a proof for the cluster's challenge. It also
checks a challenge of its own. The client signed each in turn, and each was refused for the other.

**Fix.** The recovery's own proof suffices.

**Cost.** None.

**Test.** `test_recovery_finishes_while_revoked_tokens_may_work` in `admin/test_stolen_credentials.py`.
