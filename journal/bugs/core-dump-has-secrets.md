# A node's core dump had its secrets

**Found by** a model that tested access control.

**Symptom.** Outside the systemd unit, SIGQUIT left a core file with the cluster secret and a site's
token.

**Cause.** Only the unit disabled core dumps.

**Fix.** The node sets `RLIMIT_CORE` to 0 before it starts its workers and etcd.

**Cost.** A crash leaves only the traceback of `faulthandler`.

**Tests.** `test_node_disables_core_dumps` in `tests/server/test_unwritable_log.py`.
