# A backup deleted the last copy of the histories

**Found by:** the model that fixed [the deletion of lost versions](backup-deletes-lost-versions.md),
by reading. Another reproduced it.

**How it showed:** A cluster was restored from a backup with damaged `history` files. `backup create`
into an older backup then deleted that one's intact histories of versions and sites.

**Cause:** The older files have other names than the lost ones, so they counted as superseded.

**Fix:** The command refuses a directory with superseded history files if the cluster has lost a
history file that this directory never knew.

**Cost:** Such a backup continues in another directory, even if its histories are not the lost ones.

**Test:** `test_older_history_is_kept_if_the_cluster_has_lost_its_successor` in
`tests/admin/test_backup_deletions.py`.
