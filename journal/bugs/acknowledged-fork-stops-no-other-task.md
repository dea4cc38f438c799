# Acknowledged evidence of a retired key stopped no other task

A model that tested the operator's tools suspected it on f2f8e52e, from the code.

**How it showed.** With only evidence that a retired key had signed, `acknowledge-fork --declare` recovered one task. The others were neither stopped nor named, so they could reuse lost numbers.

**Cause.** Only confirmed evidence stopped the other tasks, and a declaration does nothing beside unconfirmed evidence, whose numbers it would hide.

**Fix.** The acknowledgement is the operator's confirmation, so its transaction stops the other tasks, with or without `--declare`. Evidence that only raises the privacy loss of an acknowledged history stops none.

**A regression.** A second model found that this stop hid another task's own unconfirmed evidence, so that task forgot a lost retraction, and gave up the
wrong versions. That evidence now becomes the task's proof (`test_stopped_task_keeps_its_own_evidence_of_a_retired_key`).

**Cost.** One acknowledgement per task, as for any other fork.

**Test.** `test_acknowledged_evidence_of_a_retired_key_stops_the_other_tasks` in `tests/admin/test_fork_reports.py`.
