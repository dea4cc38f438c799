# An isolated node answered a revoked token for a second

**Found by** a model that tested the core under faults.

**Symptom.** Just after a revocation, an isolated node answered the PATCH and the GET of a resumable
upload with 202 and 200. Nothing was saved.

**Cause.** Both routes authorized from a read that was up to 1 s old.

**Fix.** The GET makes a linearizable read. The PATCH receives its bytes first, and answers without
a receipt only after a read that began after its arrival, which it usually shares with other
requests.

**Cost.** Such an answer can wait for one read, which is up to 0.4 s more while reads are paced.
That was not measured under load.

**Tests.** `tests/server/test_isolated_upload_token.py`.

**The same mistake elsewhere.** `/metrics` trusted the mirror for any time, and now makes a
linearizable read (`test_metrics_need_a_confirmed_token`). A node without a quorum therefore reports
no metrics. Its failed scrape fires `PetrelNodeDown`, and that of all nodes `PetrelUnavailable`.

The finder's script revokes the site without the cluster key, which is now refused, and exits
with 2. A copy that signs the request passes.
