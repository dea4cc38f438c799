# `dismiss-fork` discarded the witness's proof of a lost task

**Found by** a model that tested the operator's tools.

**How it showed.** A rollback lost a task with two versions. The status said only that the witness had declared old copies, and
`dismiss-fork` succeeded. A revoked site's upload was then published, and the task's privacy loss was never charged.

**Cause.** The witness recorded the loss like an operator's declaration, which may be dismissed.

**Fix.** The fork names the lost task, the status shows it, and the dismissal is refused.

**Test.** `test_witness_reveals_a_lost_task_once` in `tests/admin/test_witness_faults.py`.
