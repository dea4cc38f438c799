# At a first fork, the printed time was late and the recorded privacy loss too low

**Found by.** A model that tested the access control.

**How it showed.** `acknowledge-fork --declare` printed a time after a lost revocation, and wrote a
privacy loss of 195 to `recoveries.json` while the cluster recorded 20,097.

**Cause.** Without earlier recoveries, the client requested the report with `GET /v1/admin/fork`,
which takes neither the privacy events nor the nodes' start. The acknowledgement sent both.

**Fix.** The client always uses `POST /v1/admin/fork/assess`. That route changes nothing, so
read-only tokens may call it, and it computes outside the event loop.

**Cost.** None.

**Test.** `test_first_fork_is_reported_and_recorded_as_it_is_acknowledged` in
`tests/admin/test_fork_reports.py`.
