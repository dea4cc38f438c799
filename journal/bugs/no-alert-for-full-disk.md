# No alert fired for a disk that was already full

**Found by** a model that tested the server, as a lead. A real node whose disk filled at once showed a
critical problem in the status, and no rule of `deploy/alerts.yml` fired on its metrics.

**Cause.** The only rule on disks extrapolated a trend, and needed six hours.

**Fix.** `PetrelDiskFull` fires on the new metric `petrel_disk_full`, which is the status's own condition.

**Cost.** Operators must install the new `deploy/alerts.yml`.

**Test.** The last test of `tests/faults/test_alert_rules.py`.
