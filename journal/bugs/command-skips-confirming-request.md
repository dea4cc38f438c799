# A late request undid a later command that had changed nothing

**Found by:** a model that tested the access guards.

**How it showed:** A `site approve` for all findings was delayed in a proxy, and failed. The operator
restricted the site to its one finding again, with exit status 0. The first request then committed.
A delayed `operator add` likewise committed after `operator revoke` had said that no such operator exists.
An undelivered signed request also committed after a confirmation if it had no request ID.

**Cause:** Both commands sent no request if the state looked unchanged, so the cluster recorded no action
that made the earlier request stale. A key proof does not cover the request ID, and a confirmation
left its challenge valid.

**Fix:** Both commands always send their request. The only other command with such a shortcut is
`teacher prune` without a version to prune, which confirms no state. A signed confirmation of a table
that the key protects replaces the challenge. Signing the request ID instead would have broken the
documented proof, and would not cover requests without an ID.

**Cost:** `site approve` sends one request for each distinct roster, also if it is unchanged.

**Tests:** `test_late_approval_does_not_undo_one_that_changed_nothing` and
`test_late_addition_does_not_follow_the_revocation_of_its_name` in
`tests/admin/test_request_authorization.py`, and
`test_undelivered_proof_is_invalid_after_a_confirmation_with_the_key` in `tests/admin/test_key_proofs.py`.
