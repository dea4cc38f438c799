# After a restore, an SDK with an empty state directory got an older version

**Found by** a model that tested the clients.

**How it showed.** A job without a volume downloaded version 2. After a restore it replaced that file with version 1, without a warning, while curl got 503.

**Cause.** The node exempts the SDK from that 503, because the SDK compares the answer with its stored version. An empty directory has none.

**Fix.** The node marks such an answer with a header. An SDK without a stored version then raises `HistoryForkError`, or goes on waiting. It still
uploads, and gets a version that the caller names.

The first fix had two gaps, which a second model found: the agent, and a download of a named version, each stored a manifest, which then passed for proof. Neither does now.

**Rejected.** A 503 for the SDK too would stop agents, which must vote before a later version exists.

**Cost.** A new site gets no latest version between a restore and the next publication. Earlier SDKs ignore the header.

**Test.** `test_sdk_with_an_empty_state_directory_gets_no_older_version` in `tests/admin/test_latest_version.py`.
