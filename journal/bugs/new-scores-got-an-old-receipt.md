# New scores got an earlier receipt, and were never sent

**Found by** models that tested partial rounds and the agent. The third symptom was a known issue.

**Symptoms.** Each needs one crash or unknown outcome after the cluster has saved an upload.

1. A site kept one file of the whole set, and scored only the next part again. `petrel upload` exited with 0
   and the previous round's receipt.
2. An agent with a fixed model got the previous round's receipt, discarded its predictions, and missed the
   window while it predicted again.
3. If an SDK before 0.4.0 had left the upload unresolved, any predictions got its receipt.

**Causes.** The record of an upload identified only the rows that were sent. The agent did not compare the
receipt's round with its own. The encoders of the earliest bodies were deleted, so every call passed for
their retry.

**Fix.** If a body has only a part of the predictions, its record also has a salted digest of all of them,
and a retry in another part's round must match both. The agent keeps its predictions until the receipt is of
its round. The SDK encodes the earliest bodies again, only to compare digests, which deletes the rule that
any call is their retry.

**Options.** For the third symptom, an error that persists stops an unattended job in every round, and both
a single error and a new upload can count equal predictions twice. Only the comparison is right in both
cases. It takes ten lines, because vote version 1 shares most steps with version 2.

Without a connection, the round's part is unknown. The outcome is then "unknown" whenever the sent rows
match, whatever the digest.

**Records of 0.5.0** have no digest. A retry of an unchanged file and new scores for the next part then leave
the same evidence, and need different receipts. The first fix returned the old receipt to both, which
silently lost the new scores. A new upload for both would use the round's only upload for stale scores. The call
is now refused once, with the round that has the earlier upload, and that resolves the record. A lasting
error would stop a job for a whole cycle. A call that names its round is not ambiguous. The expected-to-fail
test required both receipts without an error, which no client can give, so it now requires the error first.

**Cost.** One SHA-256 over the predictions, only where a whole set is uploaded in a partial round.

**Tests.** `test_scores_that_changed_outside_an_unresolved_uploads_part_are_sent`,
`test_receipt_of_an_earlier_round_does_not_discard_the_predictions` and
`test_new_predictions_are_sent_after_an_unresolved_upload_in_an_earlier_encoding`.
`tests/upgrade/test_site_directories.py` compares with the bodies of the real releases.
