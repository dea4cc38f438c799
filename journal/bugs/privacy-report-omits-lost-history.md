# After a restore, the privacy report and the metrics omitted the lost versions

**Found by** a model that tested the teacher.

**How it showed.** After the restore of a backup from before version 1, `petrel privacy report` said
that no privacy was lost, although four versions had been published. After any restore,
`petrel_privacy_epsilon` fell, in one run from 189 to 162 where the report said 712. Both lasted until
the next publication.

**Cause.** The metrics read the latest manifest, which lacks a later lost history. The report added that
history only if a manifest existed.

**Fix.** The API and the metrics use `get_current_privacy`, which needs no manifest. The command and the
dashboard follow the API.

**Cost.** `GET /v1/admin/privacy` can return a report while the cluster has no version.

**Test.** The first test of `tests/admin/test_privacy_reports.py`.
