# Restores from two copies of the cluster directory reused numbers

Partly superseded by [the recovery path](../recovery-path.md).

**Found by.** The project's own analysis, which had documented it as a limit.

**How it showed.** With a wrong clock, or a period under 2 s, the second restore continued below the
first one's numbers. Its privacy loss lacked the first one's repeated first releases.

**Cause.** Only the cluster directory recorded a restore. A recorded recovery was also ignored
whenever the backup's numbers were higher, although a restore from another copy does not include it.

**Fix.** A restore also records its marks in the backup directory, and the next restore of that
index reads them. A recorded recovery is ignored only if the history has it, or a later one of the
same list.

**This is partly open.** Two restores that share neither directory, or whose backup is read-only,
have identical inputs except for the clock, so no rule can order them. A random offset would make a
collision rare, but the numbers could still go backwards. The first site that presents the other
history's version stops publication.

**Cost.** One small file in the backup directory.

**Test.** `test_restores_from_two_directories_reuse_no_number_with_a_wrong_clock` in
`tests/admin/test_older_cluster_directory.py`. Its second case is expected to fail.
