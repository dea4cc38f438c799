# Previews revealed the reference labels to a token

**Found by** a model that tested access control.

**Symptom.** About 370 runs of `proxy-set update --dry-run` listed all 24 secret reference images,
and a 409 gave their labels.

**Cause.** The key was checked only on writes, and both answers preceded any write.

**Fix.** While the open or the next round has reference labels, an update and its preview need a
current proof before the labels are read. Setting the labels had a like oracle, since a correct
guess wrote nothing and so succeeded without the key. It now needs the proof first too.

**Cost.** On a cluster with reference labels, a dry run needs the cluster key, as does an update
before the first upload.

**Tests.** `test_proxy_set_update_reveals_no_reference_image` and
`test_token_cannot_test_a_guess_of_the_reference_labels` in
`tests/admin/test_request_authorization.py`.
