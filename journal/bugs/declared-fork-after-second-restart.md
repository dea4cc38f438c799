# A fork that was declared after a second restart was undercharged

**Found by.** The project's own analysis, which had documented it as a limit.

**How it showed.** A lost history had lowered its noise. After the rollback, the cluster published
four versions and was restarted. `acknowledge-fork --declare` then charged none of the lost
versions.

**Cause.** Without a manifest, the rollback was taken to be the nodes' latest start.

**Fix.** The estimate covers a lost history in any interval between two versions since the last
recovery, each with the settings that can have followed it. A longer outage than the latest also
replaces the printed time, and the report says that the time is an assumption.

One bound for all intervals was rejected: a pilot without a period would have made every later hour
cost 36,000 versions. Requiring `--last-common-version` would have broken the documented command.

**Cost.** Without `--last-common-version`, an earlier long outage or a time of low noise raises the
charge, and the ledger cannot be lowered afterwards. The dry run shows the amount.

**Test.** `test_declared_fork_covers_the_lost_history_after_a_second_restart` in
`tests/admin/test_fork_reports.py`.
