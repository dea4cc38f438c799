# A dry run sent the operator's token to a removed node

**Found by** a model that tested the core and the operator's commands.

**How it showed.** The current node was down, and a removed one ran on data from before its removal.
`teacher acknowledge-fork --dry-run` sent the token to that machine, and the following commands did so for an hour.

**Cause.** It was a regression of the fix for [a rollback past a move](rollback-past-node-move.md). A
removed machine with a new owner gives the same answers as one that was rolled back. The token is valid in
the real cluster, and the error of every other command advised the dry run, so this was a leak.

**Fix.** The dry run sends no token to a removed node. Only the operator knows who has the machine, and can
name it with `--removed-endpoint`. For that hour, each command still tries the current nodes first. We
rejected a question at the terminal, because `--yes` and a missing terminal both skip it.

**Cost.** One option. During that hour, each command first waits for current nodes that drop its packets.

**Test.** `test_dry_run_sends_no_token_to_a_removed_node_that_it_does_not_name` in
`tests/admin/test_restored_nodes.py`.
