# Only a restore excluded a leaked node directory

**Found by** a model that compared the documents with the promises.

**Symptom.** After `rotate-keys`, a leaked peer certificate still opened the peer API and etcd. The
only remedy, a restore, discards every unpublished upload.

**Cause.** No command replaced the peer authority.

**Fix.** `cluster replace-peer-authority` does what the restore did, and keeps all data. The
site-facing certificate [remains open](retired-key-hides-rotation.md).

**Cost.** All nodes stop for the replacement, and the cluster key changes.

**Tests.** `test_new_peer_authority_excludes_a_leaked_node_directory_and_keeps_uploads` in
`tests/admin/test_stolen_credentials.py`.
