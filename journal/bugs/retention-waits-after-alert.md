# The end of an alert freed no disk space until the next round

**Found by** a model that read the fix which holds versions during an alert. On a real node, the held
versions stayed after `teacher accept`.

**Cause.** The retention ran after an archival or a changed setting. Full disks stop the rounds, and with
them the archivals, so the documented step would not have freed them.

**Fix.** The coordinator also applies the retention when the pending retractions change, within 15 s.

**Cost.** There is one more pass of the retention for each change of the alerts.

**Test.** `test_retention_resumes_without_a_round_when_the_alert_ends` in `tests/history/test_pruning.py`.
Its first version passed without the fix, because the last round's archival came after the acceptance.
