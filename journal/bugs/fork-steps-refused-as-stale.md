# After a rollback past a node change, the steps before the acknowledgement were refused

**Found by.** A model that tested the operator's tools.

**How it showed.** `round pause`, `site revoke` and `round abandon` got `stale_node`, although the
dry run had asked for them. Only the acknowledgement worked, and it resumed publication with a
revoked token valid.

**Cause.** The operator's own state directory knew the newer list of endpoints, and every request
carried its version.

**Fix.** If every node that answers is stale, `acknowledge-fork --dry-run` says so, and that token's
requests omit the version for an hour. The nodes also serve operators on the sites' routes during
such a fork, because several commands read the current round or the proxy set.

The report proposed that nodes serve operators once the fork is recorded. A cut-off branch records
the same fork while the real cluster runs. It would then confirm a revocation that disappears with
the branch, so the exception needs the operator's own step.

**Cost.** In that state the dry run takes the client's retry time, 10 s. The state directory has one
more small file.

**Test.** `test_changes_can_be_repeated_after_a_rollback_past_a_newer_list_of_endpoints` in
`tests/admin/test_fork_reports.py`.

The finder's case now exits with 2, because nodes recognize copied data directories. It passes if the
stamps are deleted, which hides the copy as a snapshot of the whole machine does.
