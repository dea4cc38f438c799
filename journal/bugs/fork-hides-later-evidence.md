# A fork without a document hid a task's later evidence

A model that tested the operator's tools found it on 5349acd8.

**How it showed.** After a rotation, one task had switched its key and another had not. After a rollback, the first task's evidence stopped both. The second task's lost manifest, a retraction, arrived next. Its acknowledgement ignored that manifest, and the next version built on the retracted one. In the opposite order, the task paused.

**Cause.** The manifest's key counted as retired, so it was stored as unconfirmed evidence beside the task's fork. The acknowledgement read the fork, and deleted the other record.

**Fix.** A task that already has a fork accepts a document as proof if it had not switched from its key before the fork. The key counts as retired in all tasks so that a thief cannot stop them, and this task has stopped anyway.

**What failed.** The first rule accepted the key of the latest version. A task that had switched, but not yet published, then took a forged manifest as proof, which `test_dismissal_whose_reply_is_lost_discards_only_one_fork` showed.

**Rejected, without a measurement.** Merging any unconfirmed evidence at the acknowledgement. A key that leaked years ago could then choose the last common version and the privacy estimate of every recovery.

**Cost.** While a task that has not switched has a fork, a thief of its key can add evidence, and the fork can then no longer be dismissed. Evidence that arrives before the fork could already do that.

**Test.** `test_stopped_task_accepts_later_evidence_of_the_key_that_it_still_used` in `tests/admin/test_late_evidence.py`.
