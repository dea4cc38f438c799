# A receipt's digest reveals the last unknown score

**Found by** a model that checked the privacy derivation. It is open.

**Cause.** A receipt has the SHA-256 of the upload's body, so its holder can test guesses of the body.

**Why it has no fix.** A salt that is in the receipt hides nothing from its holder. Without one there,
the site cannot compare the receipt with its body, as the HTTP API documents and the released SDKs do.
A secret of the site inside the body would help only new SDKs, and no plain `.npy` upload. That partial
fix was not tried. [A token alone](bug-token-can-remove-one-site.md) no longer gets another site's receipts.

**Test.** `test_receipt_does_not_reveal_the_last_unknown_score` in `tests/server/test_receipts.py` is
expected to fail.
