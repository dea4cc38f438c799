# The cache returned an older or a retracted teacher

**Found by** a model that tested the clients.

**Symptoms.** `download --cached` exited with 0 in each case.

1. The state directory had no space for a second copy of the codes. The site received version 2, and later
   got version 1 from the cache.
2. With a full state directory, `download` verified a retraction and reported only the disk. The cache then
   returned the retracted version.
3. A wait saw a retraction in every poll, but recorded the manifest only if a patch succeeded.

**Cause.** Three callers recorded manifests in three ways, and only the agent's survived a failed write. A
failed write of the codes left the earlier download in place.

**Fix.** Every answer, polled or requested, goes through `HistoryChecker.record_answer`, before any callback
can raise. If its retraction is not on disk afterwards, the cached teacher is deleted, which needs no space.
A download that cannot be cached deletes the older one, and is written again in that space. The cache also
returns nothing below the site's delivered version, which covers directories that 0.5.0 left in that state.

**Options.** The comparison with the delivered version alone fails when that record cannot be written
either. Deleting the codes at every retraction would cost each site a whole download instead of a patch.

**Also.** The cache's records were read without the lock, so a concurrent download made 5 of 16,861 calls
return None in the tester's run. A read is now repeated if the cached version changed meanwhile. No test
forces that race.

**Cost.** A wait syncs one small file for each earlier version that it sees.

**Tests.** `tests/client/test_cached_teacher.py`.
