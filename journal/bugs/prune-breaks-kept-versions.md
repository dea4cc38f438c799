# After a restore with a damaged patch, a prune destroyed versions that it should keep

**Found by.** A model that tested the operator's tools.

**How it showed.** A restore lost only the patch of version 8, and every version downloaded. After
`teacher prune --before 3`, versions 3 to 7 answered 410.

**Cause.** An archived version is normally computed from a later whole one. Without that patch,
those versions depended on the earlier whole version 1, which the prune deleted.

**Fix.** A prune, by command or by retention, stops at the oldest version that the first kept one's
chain needs, and the command says so. Rebuilding the patch in the restore would not have helped
clusters that are already restored.

**Cost.** Up to 23 versions stay until a prune passes the lost file.

**Test.** `test_prune_keeps_the_versions_from_which_a_kept_one_is_computed` in
`tests/admin/test_lost_files.py`.
