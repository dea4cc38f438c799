# After a restore, the open round defeated repeated privacy settings

**Found by.** A model that reviewed the confirmation after a restore.

**How it showed.** The operator repeated a rise of `min_contributors` and of the noise, and
confirmed. The next version had the backup's weaker settings.

**Cause.** A round keeps the settings with which it opened, and the confirmation compared only
tokens and images.

**Fix.** It also refuses a round with weaker privacy settings or earlier reference labels.

Three of the reviewer's leads were changed with it. A replaced token is recognized by its record's
revision, because an archival clears the audit log and `operator recover` invalidates tokens too. A
lost retraction counts even if the cluster has a narrower one of the same version. A restore on two
nodes writes the files to both.

**Cost.** None.

**Test.** The first test of `tests/admin/test_lost_changes.py`, and the last of
`test_restored_nodes.py`. The first two leads have no test of their own.
