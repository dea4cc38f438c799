# New credentials named a removed node for an hour after `--removed-endpoint`

**Found by** a model that tested the fixes of recoveries.

**How it showed.** The operator reviewed a suspected rollback on a removed node, and then the current
nodes returned. `site add`, `site rotate`, `operator add` and `operator recover` wrote the removed
endpoint into their files, whose holders could send it their tokens.

**Cause.** Credentials got every endpoint that the operator's own token could use.

**Fix.** They get those of the review only if such a node answered last. After a real rollback it is the
only node that knows the token, so omitting it always would strand the holder.

**Cost.** None.

**Test.** `test_credentials_omit_a_removed_endpoint_once_a_current_node_answers` in
`tests/admin/test_restored_nodes.py`.
