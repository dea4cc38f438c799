# Two concurrent key rotations destroyed the secret in use

**Found by** a model that tested the operator's tools.

**Symptom.** In about one pair of ten, the refused command overwrote the keys that the other had
committed. No node restarted, and no later backup restored.

**Cause.** The command read `secrets.toml`, sent two requests and replaced the file, without a lock.

**Fix.** Every command that changes a cluster directory holds one file lock from before its first
read: `rotate-keys`, both certificate commands, `node add`, `node remove`, `operator recover`,
`acknowledge-fork` and `backup restore`. `write_secrets` also refuses to drop a generation that any
node's file has.

**Rejected.** If `has_generation` read only the file, every node would exit, and destroy the last
copy of the secret.

**Cost.** A second command waits, and says so. The directory has one more file.

**Tests.** The first three tests of `tests/admin/test_directory_lock.py`.
