# A node deleted another program's `tmp/`

**Found by:** a model that tested deployments.

**How it showed:** `petrel node run --data-directory volume` deleted `volume/tmp` recursively. A
foreign `etcd/member`, `fragments/1/` or `restored-*` was at risk too.

**Cause:** The node wrote its format marker into any directory, and took every name that it uses for
its own.

**Fix:** A directory without the marker is refused unchanged if one of those names has content. In
its own `tmp/`, a node deletes only names that it generates. A node's directory that has lost its
marker is recognized by the supervisor's files.

**Cost:** Temporary files that a killed node of 0.3.0 left in `tmp/` are not deleted.

**Test:** `tests/storage/test_disk_errors.py`.
