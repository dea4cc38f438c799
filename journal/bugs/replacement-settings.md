# A replacement signed the retracted version's privacy settings

**Found by.** A model that tested the teacher.

**How it showed.** After stricter settings and a retraction, the manifest claimed `min_contributors`
60 for labels that had 40 votes.

**Cause.** The replacement copied the latest manifest.

**Fix.** It takes `privacy_settings` and `algorithm_version` from the restored version.

**Cost.** None.

**Test.** The second test of `tests/admin/test_replacements.py`.
