# Sites kept a lost image index that the operator's clock had dated ahead

**Found by** a model that read the client's code.

**Symptom.** An operator's clock was a day ahead at a `set-images`, which a restore then lost. After
the next `set-images`, a site's `fetch` succeeded, and kept the replaced image.

**Cause.** Sites use the latest `signed_at`. The command dates a statement after the cluster's, but
the cluster no longer had the one from the future.

**Fix.** The time comes from the node that answers, instead of the operator's machine.

**Rejected, not measured.** A site that ignored a future statement would return to it once its time
had passed. A site that preferred the cluster's would return to withdrawn images after each restore.

**Limit.** A node whose clock is ahead by more than the time between the two commands has the same
effect. Repeating `set-images` after that time ends it.
`test_lost_statement_of_a_node_whose_clock_was_ahead_is_superseded` is the expected failure.

**Test.** `test_lost_statement_of_an_operator_whose_clock_was_ahead_is_superseded`.
