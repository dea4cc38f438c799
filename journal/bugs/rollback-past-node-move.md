# Partly open: after a rollback past a move of all nodes, no client reached the cluster

**Found by.** The project's own analysis, which had documented it as a limit.

**How it showed.** The only node was moved, and its old machine then returned to a snapshot. Every client
that had followed the move failed with `no endpoint answered`, also the operator's `acknowledge-fork`.

**Cause.** A client asks a [retired endpoint](restored-nodes-stay-retired.md) only for a newer list,
and the node has none until the fork is acknowledged.

**Fix.** The client notices a retired endpoint whose signed, older list names it as current, and its error
names the command to run. `acknowledge-fork --dry-run --removed-endpoint URL` then lets the operator's token use that endpoint for
an hour, and presents the newer list, which records the fork. After the acknowledgement, sites follow the
new list by themselves.

**Open.** A site does not record that fork itself, so sites that missed the move use the old node until the
operator acts. Each of the two ways is worse than the bug:

- With its token, a site would give that token to whoever has a removed machine, in every outage. Such a
  machine can give every answer that a snapshot of it gives.
- Without a token, the signing key on a removed node's disk would suffice to stop the real cluster.

No third way keeps the promises. Recording a fork is a write that stops every site, and the manual promises
that a request without a bearer token reaches only the health checks and the list of endpoints. A signature
with a key that is derived from the token would be a second way to authenticate, which that promise excludes.

**Cost.** One field in the state directory's review file. The dry run sends the operator's token to such
an endpoint, if no current one answers and the operator [names it](dry-run-sends-token-to-removed-node.md).

**Test.** The last three tests of `tests/admin/test_restored_nodes.py`. The site's is expected to fail.
