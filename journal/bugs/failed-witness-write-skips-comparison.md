# A failed write to the witness skipped the comparison

**Found by** a model that rolled a node back, and gave it read-only credentials for the witness.

**How it showed.** A second task recorded no fork, and published a lost version's number again. `petrel status` did report the failed write.

**Cause.** Each object was read, compared and written before the next. The task's record came first, so its failed write ended the step. A failed
write of the key or the manifest likewise skipped what followed it.

**Fix.** All comparisons precede all writes. The writes keep their order.

**Cost.** A store that refuses the listing now gets no writes from the default task. It failed the status before too.

**Test.** `test_failed_write_of_a_task_record_skips_no_comparison`.
