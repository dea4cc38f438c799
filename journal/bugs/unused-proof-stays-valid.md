# A key proof that changed nothing stayed valid

**Found by:** a model that tested the server's fixes.

**How it showed:** A signed `round close` got `too_few_uploads`. After more uploads, the same request with
any operator's token closed the round. A proof for image IDs lifted their quota any number of times.

**Cause:** Only a change that needs the key replaced the challenge, and the route of the image IDs did not
check the challenge.

**Fix:** Before a success or a final refusal of a request with a current proof, the node replaces the
challenge, unless the request has done so. Only a current proof lifts the quota. A proof stays valid
after an answer that asks for a retry, and after a refusal of the request's token or syntax.

**Cost:** Such a request, like a preview on a cluster with reference labels, takes one more transaction.
Beyond the quota, the SDK sends the image IDs twice.

**Tests:** `tests/admin/test_key_proofs.py`. The fault tests' recorder signed challenges without a bound,
so a cluster that refused every proof would have made them hang. It now fails after 100 proofs.
