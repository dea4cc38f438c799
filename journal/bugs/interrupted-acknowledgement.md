# An interrupted `acknowledge-fork` left the cluster directory without the recovery

**Found by.** A model that tested the operator's tools, as an unconfirmed lead.

**How it showed.** If the command ended after the cluster's commit, its repetition found no fork,
and `recoveries.json` never got the entry that a later restore needs.

**Cause.** The directory was written only after the commit, and only by the command that had
committed.

**Fix.** Without a fork, the command compares the audit log's last acknowledgement with the
directory, and completes it. Writing the entry ahead was rejected, because each refused attempt
would then count as a history of its own.

**Cost.** Without a fork, the command reads the audit log.

**Test.** `test_repeated_command_records_an_acknowledgement_that_was_interrupted` in
`tests/admin/test_fork_reports.py`.
