# A token could fill every disk with image IDs

**Found by** a model that tested access control.

**Symptom.** Every node kept each body of `PUT /v1/admin/proxy-set/image-ids` for 100 rounds, also
after `operator recover`.

**Cause.** The route had neither a quota nor a need for the key.

**Fix.** Without a proof, a node refuses a file that would raise its unused image IDs above 1 GiB or
100 files. The SDK's proof covers the file's SHA-256 in the query, so a thief who has used the quota
does not block the key's holder.

**Rejected.** Deleting older files could remove one that an update is about to commit.

**Cost.** Requests to several nodes at once can each use the quota. Storing the file still has no
audit record.

**Tests.** `test_unused_image_ids_have_a_quota_that_only_the_key_lifts` in
`tests/admin/test_request_authorization.py`. The finder's script stores 128 MiB, which is within the
quota.
