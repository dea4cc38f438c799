# A restore or a rollback revived tokens, withdrawn images and retracted labels

**Found by.** The project's own analysis, which had documented it as two limits.

**How it showed.** After a restore, any operator token could resume, also a revived one. The open
round then published withdrawn images, and counted uploads of revived site tokens, even if the
operator had repeated the update and the revocations. An acknowledged fork resumed before a lost
retraction could be repeated.

**Cause.** The restore's pause was an ordinary one, a fork had none, and nothing compared the
unpublished rounds with the repeated changes.

**Fix.** A restore's pause ends only with `round resume --confirm-repeated` and the cluster key.
That refuses while an unpublished round has withdrawn images, or an upload from a revoked or rotated
token. An acknowledgement sets the same pause for such a round, and if the site's manifest has a
retraction or a proxy set that the cluster lacks. Otherwise it resumes, as the manual promises.

**Second fix.** The cluster directory survives a restore, so it can witness revocations. The cluster
lists the hash of every deleted token, each revocation or rotation with the cluster key copies that list
into `revoked-tokens/`, and a restore deletes those tokens from the backup's records. We rejected
recording names and times, which would depend on clocks. A failed copy only logs a warning, because it
follows a committed revocation. It costs one route, one request for each such command, and about 70
bytes in etcd for each deleted token.

**Third fix.** A model that reviewed the second found that a token alone could grow that list without
bound, by adding and revoking operators. Deletions that need no cluster key now share one record of the
last 200 hashes, so they cannot displace a site's. A refusal at a limit would let a thief block
revocations. The cost is that 200 such revocations displace one that no command has copied yet.

A model that tested that fix also found that a token which revoked itself could no longer read the list,
so a restore revived it. The command now records its own token's hash in that case.

**Fourth fix.** `teacher acknowledge-fork` first sends the directory's hashes that the cluster lacks, in
batches that fit a transaction, through one more route. It refuses a caller whose own token is among them.

**Fifth fix.** Until the acknowledgement, the tokens worked even after a rollback that the nodes had
recognized. Each node now copies the list to `revoked-token-hashes` in its node directory, and deletes those
tokens after a declared loss, before it is ready. That costs one synced file on each node for each
revocation. `tests/faults/test_reference_records.py` shows it.

**What remains:** a token works again if the directory lacks its revocation, or between a rollback of whole
machines and its acknowledgement. Those nodes have every byte of a healthy cluster that never revoked it, and they do not read
the cluster directory.

**Cost.** Programs that call `round resume` or `resume_rounds` after a restore must add the option,
or call `confirm_recovery`. `Pause` has one more field, and the API one more route.

**Test.** `tests/admin/test_lost_changes.py` and `tests/admin/test_revoked_tokens.py`.
