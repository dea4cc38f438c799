# After `install-certificate`, no site could prove a lost key

**Found by.** Two models, which tested the operator's tools and the access control.

**How it showed.** Nodes with certificates of another authority were rolled back past a key
rotation. Sites presented the newer key and got `invalid_signature`. The cluster recorded no fork,
and the retired key signed a second version 3.

**Cause.** A node had no copy of the cluster's site-facing authority. It trusted a site's copy if
that had signed the node's own certificate, which `install-certificate` replaces.

**Fix.** Node directories have the authority's certificate as `public-ca.crt`. `cluster init`, `node
add` and `install-certificate` write it. An older node directory still uses its own certificate, or
the cluster directory around it.

A record in etcd was rejected, because a rollback can undo it, and an older node could not create
it. Trusting an authority by the cluster ID in its name would let any site stop the cluster.

**Cost.** One more file to copy. A node on its own machine whose certificate an earlier release
installed has nothing that identifies the authority. It logs a warning until the operator copies the
file, which is an upgrade step.

**Test.** `test_site_proves_a_lost_key_to_a_node_with_an_installed_certificate` in
`tests/admin/test_lost_keys.py`.

The finder's case now exits with 2, because nodes recognize copied data directories. It passes if the
stamps are deleted, which hides the copy as a snapshot of the whole machine does.
