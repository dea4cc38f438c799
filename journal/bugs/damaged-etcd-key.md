# A damaged etcd key could end the node

**Found by** a model that read the code.

**Symptom.** A response with a key that is not UTF-8 raised `UnicodeDecodeError`. It was not
reproduced with a damaged database file.

**Cause.** The key was decoded before its record's checksum was checked.

**Fix.** Invalid bytes are replaced, so the checksum fails, as for any other damage.

**Cost.** None.

**Tests.** `test_key_that_is_not_utf8_fails_its_checksum` in
`tests/metadata/test_request_transactions.py`.
