# After a rollback past a node change, `operator recover` was refused

**Found by** a model that tested the access control.

**How it showed.** The cluster returned to a snapshot from before a `node add` and an `operator recover`.
The operator's token was invalid, and `operator recover` got `stale_node`, also after the dry run that lifts
that refusal. Meanwhile the revoked token was the valid one.

**Cause.** The dry run [lifts the refusal for one token](fork-steps-refused-as-stale.md), and the
command generates a new one.

**Fix.** The new token takes over a current review of the same state directory, with its expiry. The
refusal names the dry run. We rejected serving the route on every stale node, because a cut-off branch would
then confirm the end of a thief's access.

A model that tested this fix found that, after a rollback past a move, the new `admin.toml` named only the
lost node. It now also has the endpoints that the operator named in the dry run, which
`test_operator_resolves_a_rollback_past_a_move_of_all_nodes` checks.

**Cost.** None. An operator without any credentials file cannot run the dry run, and needs an empty state
directory.

**Test.** `test_operator_recovers_a_token_that_is_newer_than_the_copy_on_a_stale_node` in
`tests/admin/test_fork_reports.py`.
