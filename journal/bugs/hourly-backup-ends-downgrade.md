# The first backup after an upgrade replaced the way back

**Found by** a model that tested the operator's commands.

**How it showed.** The hourly timer ran once after an upgrade from 0.4.0. That release's `verify` still accepted the
backup, but its `restore` failed with "backup has format version 5".

**Cause.** A destination has one index, which did not say what release had created it.

**Fix.** The index states the node's release. When that changes, `backup create` first saves the earlier index as
`previous-release.json`, and deletes none of its files. The release is compared, not the metadata's format, because
the files and the combining rule can change without that.

**Rejected.** Refusing the destination once would end the hourly backups at each upgrade. A node could refuse the
command of an earlier release, but that would end them too.

**Open.** The command of 0.5.0 or earlier still replaces the index, so the manual says to upgrade the backup machine first.
The script that found the bug runs the command of 0.4.0, and so still shows it, as does the expected failure of
`test_earlier_command_keeps_the_backup_from_before_an_upgrade`.

**Cost.** The superseded files of one index, including pruned ones, stay until that index is deleted or replaced.

**Test.** `test_backups_after_an_upgrade_keep_the_last_one_of_the_release` in `tests/upgrade/test_backups.py` restores the
kept index with release 0.4.0. It fails on 0.5.0.
