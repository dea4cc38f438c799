# A failed write to the witness skipped the comparison

**Found by** a model that rolled a node back, and gave it read-only credentials for the witness.

**How it showed.** A second task recorded no fork, and published a lost version's number again. `petrel status` did report the failed write.

**Cause.** Each object was read, compared and written before the next. The task's record came first, so its failed write ended the step. A failed
write of the key or the manifest likewise skipped what followed it.

**Fix.** All comparisons precede all writes. The writes keep their order.

**What failed.** The first fix let a refused listing end the step before the writes, and accepted that because the status fails meanwhile. A model that
tested it with credentials that cannot list, which 0.5.0 did not need, had a version number reused after a rollback. The listing's error is now
raised after the writes.

**Cost.** None.

**Tests.** `tests/admin/test_read_only_witness.py`.
