# Partly open: a receipt's digest reveals the last unknown score

**Found by** a model that checked the privacy derivation.

**Cause.** A receipt has the SHA-256 of the upload's body, so its holder can test guesses of the body.

**Fix.** The SDK puts a secret of the site into the body: after the magic of the votes, or in a comment of
the `.npy` header. The cluster derives it from its first secret and the site's name, and tells only that
site. A random salt was rejected: a job without the state directory would not recognize the receipt of its
own scores, and would report them as not saved. A salt from the token would change at a rotation.

**Second fix.** The manual's curl procedure adds the same comment to the header with three lines of shell.
`test_site_takes_part_with_curl_alone` failed without them. A keyed digest in the receipt was rejected without a trial:
`sha256` is documented as the body's digest, and the SDK does not accept a receipt with another.

**Open.** The released SDKs and plain `.npy` uploads have no salt. They compare the receipt with the digest
of their own bytes, so the receipt must let whoever has those bytes do the same.

**Cost.** The field `upload_salt`, a second magic for votes, and 32 bytes for each upload. The site's token
and its state directory reveal the salt.

**Tests.** `tests/privacy/test_receipt_digests.py`. `test_receipt_does_not_reveal_the_last_unknown_score`
in `tests/server/test_receipts.py` sends a plain array, and is expected to fail.
