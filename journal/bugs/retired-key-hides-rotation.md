# Partly open: a leaked node directory can impersonate the cluster to a site

**Found by** a model that compared the documents with the promises.

**Symptom.** A thief who has a node's directory, and can redirect a site's connections, receives its
uploads. Until the site has learnt of a rotation, the retired key also signs teachers and endpoint
lists that it accepts.

**Cause.** The site's credentials trust the leaked certificate and key, and the site learns of their
replacement only from the cluster.

**Fix.** The thief could hide the rotation even from a site that was enrolled after it, so new
credentials were no remedy. `site add` and `site rotate` now write the endorsed successor keys into
the credentials file, and the SDK refuses the retired key for later rounds and for endpoint lists from
its first request. That costs one request per call. Released SDKs ignore the field.

**Open.** The leaked certificate still receives uploads; nodes are trusted with those, and revoking
it needs a new authority in every site's file. Nor is there a fix for a site with earlier
credentials. To such a site, the thief's answers are those of a cluster that never rotated, so no
check of its own can tell them apart. It needs new credentials from a new authority, or endorsements
that expire. Those would need the offline authority at short intervals, and would stop every site
when a renewal is late.

**Rejected.** Verifying the current round before an upload does not help, because the thief can
relay the real one.

**Tests.** `test_credentials_issued_after_a_rotation_never_trust_the_retired_key` in
`tests/admin/test_stolen_credentials.py`. `tests/client/test_leaked_signing_key.py` is expected to fail.
Its `test_relay_with_a_replaced_certificate_receives_no_upload` shows that the relay gets the upload even
after `rotate-keys` and `renew-certificates`, from a site that knows the new key.

With any valid token, a manifest that the retired key has signed also makes version numbers skip,
and raises an alert. The cluster cannot tell it from a version that a rollback has lost, whose
number it must not reuse. `test_retired_key_cannot_change_the_next_version_number` is expected to
fail.
