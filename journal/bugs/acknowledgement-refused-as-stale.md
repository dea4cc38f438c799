# The acknowledgement of a fork was refused as stale

**Found by** six seeds of `tests/faults/test_recovery_sequences.py`.

**How it showed.** After a rollback past a change of the nodes or an earlier recovery,
`teacher acknowledge-fork` failed with `stale_node`.

**Cause.** It was a regression. The command had begun to
[invalidate revived tokens](recovery-revives-lost-changes.md), for which it reads
`GET /v1/admin/revoked-tokens`. A stale node did not serve that route.

**Fix.** The route is among those that a stale node serves. It only reads, and the cluster directory only
adds to its own list, so a stale answer revives no token.

**Cost.** None.

**Test.** `test_acknowledgement_invalidates_revived_tokens_on_a_stale_node` in
`tests/admin/test_revoked_tokens.py`.
