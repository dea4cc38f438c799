# An added node got another machine's `bind_host`

**Found by** a model that tested the core, as a lead.

**How it showed.** The last node listened on its own IP address. `node add --host` wrote that address into the
configuration of a node on another machine, which cannot listen on it.

**Cause.** Every value other than the default was copied.

**Fix.** A node on another host listens on that host's address, unless the value is a wildcard or a loopback address.
We rejected the default there, which would open every interface although the operator had chosen one.

**Cost.** None.

**Test.** The first case of `test_added_node_binds_no_address_of_another_host` in `tests/admin/test_cluster_init.py`
failed before the fix.
