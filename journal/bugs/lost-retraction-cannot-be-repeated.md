# A lost retraction could not be repeated

**Found by** a model that tested the core and the operator's commands.

**How it showed.** Version 2 was retracted, and a backup ended with its replacement, version 3. A second
retraction of version 2 covered version 3 too, and a restore lost it. `round resume --confirm-repeated`
asked for `teacher retract 2`, which exited with 0 and changed nothing, so the resumption stayed refused.

**Cause.** The latest version already replaced version 2, so the request counted as a
[repetition](repeated-retraction.md).

**Fix.** A request that covers a recorded lost retraction is never a repetition. The replacement's
transaction deletes that record, so the next request is one.

**A related lead.** Retracting a replacement publishes the same labels again, because the last version
before it that is not retracted is the one that it restored. That is the documented rule, and it is right
if only later versions are wrong. Retracting the restored version too would be irreversible, and a refusal
would break programs that retract the latest versions by number. The command now says that the labels are
the same, and names the retraction that withdraws them.

**Cost.** None.

**Tests.** The last test of `tests/admin/test_lost_changes.py`, and
`test_retraction_of_a_replacement_names_the_command_that_withdraws_its_labels` in
`tests/admin/test_replacements.py`.
