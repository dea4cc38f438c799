# A kept retraction counted as lost

**Found by** a model that tested the teacher.

**How it showed.** After two restores and 100 retractions, a site's download paused the cluster, and the status offered to repeat a retraction that the cluster had.

**Cause.** A manifest lists the last 100 retractions. An older one counted as kept unless a lost history followed it, as one does if the retraction directly follows a restore.

**Fix.** The comparison uses all retractions, from the archive.

**Cost.** With over 100 retractions, a presented lost manifest reads the archive.

**Test.** `tests/admin/test_unlisted_retractions.py`.
