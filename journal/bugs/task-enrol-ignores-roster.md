# `task enrol --finding` reported success and kept the roster

**Found by** a model that tested the operator's commands.

**How it showed.** After `task enrol --all-sites`, `task enrol TASK SITE --finding f0` printed "Enrolled 1 sites", and the
site's votes on the other finding still counted.

**Cause.** `enrol_existing_sites` skipped a site that the task had, without comparing its roster.

**Fix.** It refuses other findings and names `site approve`. It also refuses a revoked site, which it had skipped in the
same way. Without `--finding` it keeps a roster, so that `--all-sites` can still follow the enrolment of specialists.

**Cost.** None.

**Test.** `test_enrolment_refuses_other_findings_for_an_enrolled_site` in `tests/admin/test_tasks.py` fails on 0.5.0.
