# Open: an operator token alone can still weaken privacy

**Found by** a model that compared the documents with the promises.

**Symptom.** A token can make one site leave, which is the largest known leak. It can enrol any
sites before the first upload, and select uploads by closing or abandoning a round. It can rotate a
site's token and read its receipts, whose SHA-256 gives a score to someone who knows all the others.

**Cause.** By design, a token may change 15% of the sites, and all of them before the first upload.

**Fix.** None yet. The promise holds only if every change of a site, and every close before the
deadline, needs the cluster key. That removes the documented allowance of 15%, and breaks each
program that adds, revokes, rotates or suspends a site with a token alone. Above all, revoking a
leaked site token would then wait for the offline cluster directory.

**Rejected.** Hiding earlier receipts from a rotated token would keep the real site from learning
whether an interrupted upload was saved. A salt in the digest needs a new upload format, and clients
compare the receipt's SHA-256 with their own.

**Tests.** The three `test_token_alone` tests of `tests/admin/test_stolen_credentials.py` are expected to fail.
