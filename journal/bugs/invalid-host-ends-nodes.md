# A doubled dot in a host name ended every node

**Found by** a model that tested the metadata layer.

**Symptom.** After `node add --host 127.0.0..1`, all nodes exited, and again at each restart.

**Cause.** `getaddrinfo` raises `UnicodeError` for an empty or overlong label, and the monitor of a
peer survived only `OSError` and `ApiError`.

**Fix.** Such a host now counts as unreachable, so a cluster that has stored one starts, and `node
remove` removes it. The command and the API refuse it as a host or an endpoint. A peer's monitor
retries after any exception. A node's call to its own handler now turns a defect into
`UnavailableError`, as a remote call does.

**Rejected.** A stricter pattern on `NewNode` would make the membership of an affected cluster
undecodable.

**Cost.** None.

**Tests.** `tests/admin/test_invalid_hosts.py`.
