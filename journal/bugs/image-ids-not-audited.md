# Sending image IDs left no audit record

**Found by** a model that reviewed the operator API.

**Symptom.** A token stored up to 1 GiB on every node with `PUT /v1/admin/proxy-set/image-ids`, and
the audit log did not name it.

**Cause.** The route writes a file, and ran no transaction.

**Fix.** It records `proxy-set.send-image-ids` with the file's SHA-256 before it keeps the file. That
also makes the write conditional on the token.

**Cost.** One write, also for `proxy-set update --dry-run`.

**Test.** `test_audit_log_names_the_sender_of_image_ids_once` in
`tests/admin/test_stolen_credentials.py`.
