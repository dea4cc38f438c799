# At a first fork, the printed time was late and the recorded privacy loss too low

**Found by.** A model that tested the access control.

**How it showed.** `acknowledge-fork --declare` printed a time after a lost revocation, and wrote a
privacy loss of 195 to `recoveries.json` while the cluster recorded 20,097.

**Cause.** Without earlier recoveries, the client requested the report with `GET /v1/admin/fork`,
which took neither the privacy events nor the nodes' start. The acknowledgement sent both.

**Fix.** That route takes the start, and with any event the client uses `POST
/v1/admin/fork/assess`. A first attempt always used the POST and opened it to read-only tokens,
which broke the tested rule that they may call only the GET routes under `/v1/admin/`.

**Cost.** A dry run with a cluster directory that has privacy events needs the role `operator`.

**Test.** `test_first_fork_is_reported_and_recorded_as_it_is_acknowledged` in
`tests/admin/test_fork_reports.py`.

The finder's case now exits with 2, because nodes recognize copied data directories. It passes if the
stamps are deleted, which hides the copy as a snapshot of the whole machine does.
