# Under systemd, the OOM kill of one worker would stop the node

**Found by** a model that read the units. It was not reproduced, because no test runs systemd.

**Cause.** `petrel.service` had the default `OOMPolicy=stop`, although a node replaces a lost worker or
etcd by itself. Restarts of several nodes can cost the quorum.

**Fix.** The unit sets `OOMPolicy=continue`.

**Cost.** Operators must install the unit again.

**Test.** `tests/admin/test_units.py` checks only the directive.
