# An acknowledgement omitted lost versions whose numbers were reused

A model that tested the operator's tools found it on 5349acd8.

**How it showed.** A rollback lost version 3, and the cluster published another version 3 before `acknowledge-fork --declare`. That gave up the versions from 4 on. A site then presented the lost version 3, and publication stopped a second time.

**Cause.** The lost range began after the last common version only if the evidence was a manifest. Otherwise it began at the cluster's next number, which later publications and unconfirmed evidence raise.

**Fix.** It always begins at the first number after the last common version that no earlier recovery has given up. The cluster's own versions in that range still count as its own, because a presented manifest is first compared with them.

**Rejected, without a measurement.** Beginning at the earlier interval that the privacy estimate assumes for a rollback before a further restart. Ordinary kept versions would then be in the range, and their lost retractions would be ignored.

**Limit.** If all nodes restarted again after the reuse, only `--last-common-version` identifies the reused numbers.

**Cost.** None.

**Test.** `test_declared_fork_gives_up_a_lost_version_whose_number_was_reused` in `tests/admin/test_late_evidence.py`.
