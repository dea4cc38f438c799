# An acknowledged fork kept a round whose keys the lost history had retired

**Found by** a model that tested the operator's tools.

**How it showed.** The copy had a pending rotation, and one receipt in the old keys' last round. After the rollback and
`acknowledge-fork`, that round stayed open. Every SDK that had seen the new key refused it, so nothing was published, while `petrel status` exited with 0.
If other clients completed the round, the retired key signed a new version.

**Cause.** A round with receipts was abandoned only if the cluster had lost a key. This copy knew the new key, but not that it was in use.

**Fix.** One function says whether the lost history may have retired a round's keys: a key is lost, or a later generation exists.
The acknowledgement abandons such rounds, and until then the nodes issue no receipt in one.

**Rejected.** Deciding by the evidence would keep more receipts. But the evidence can be older than what other sites have seen.

**Cost.** Such a round's receipts count in no version, even if the lost history never reached the new keys.

**Test.** The first test of `tests/admin/test_rotation_rollbacks.py`.
