# `declare-lost` succeeded although the recovery waited for further copies

**Found by** a model that read the fix of [old disks](old-disks-start-a-branch.md).

**Symptom.** Two of three data directories were copies, and the third had missed writes. After a
declaration of one copy, the command exited with 0, and the cluster kept waiting for the other.

**Cause.** The command's check knew only the case in which no node has a current log.

**Fix.** It also applies the recovery's own rule: once a node without a current log is declared, and a
quorum has none, every copy must be declared. The error names the remaining ones.

**Cost.** None.

**Test.** `test_declaration_of_one_of_two_copies_is_reported_as_not_enough` in
`faults/test_copied_data_directories.py`.

**The same mistake elsewhere.** The command also exited with 0 if two of five nodes were silent, and only
one was declared. It now reports every reason that still blocks the recovery, so a script that declares
nodes one by one gets exit code 1 until the last. The last test of `metadata/test_recovery_plans.py` shows it.
