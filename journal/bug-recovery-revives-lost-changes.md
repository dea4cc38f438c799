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

**What remains:** the cluster cannot know a lost change that no witness has, so it relies on the
operator's word. Until a revocation is repeated, that token can download and upload.

**Cost.** Programs that call `round resume` or `resume_rounds` after a restore must add the option,
or call `confirm_recovery`. `Pause` has one more field, and the API one more route.

**Test.** `tests/admin/test_lost_changes.py`.
