# A metadata read could be 5 s older than reported

**Found by** a model that read the code.

**Symptom.** With a delayed reply from a simulated etcd, a read had the age 0.

**Cause.** The store dated a read when it ended.

**Fix.** It dates a read when it was requested.

**Cost.** After a slow read, a node skips fewer reads.

**Tests.** `test_age_of_a_read_includes_the_delay_of_its_reply` in
`tests/metadata/test_request_transactions.py`.
