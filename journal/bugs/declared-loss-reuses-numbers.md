# The declared loss of a quorum signed a version number twice

**Found by** a model that tested the [recognition of copies](rollback-reuses-numbers.md).

**Symptom.** Two of three nodes published version 2 and lost their disks. After `node declare-lost`, the
cluster continued from the third node's log, and signed another version 2.

**Cause.** Only copies made a recovery record a fork, although empty disks lose the same commits.

**Fix.** A recovery records a fork whenever it goes ahead by a declaration, and a quorum of the nodes has
no current log. We did not use the lost nodes' witnesses to avoid the fork, since they lag by up to 2 s.

**Cost.** Such a recovery needs `teacher acknowledge-fork`, also if the remaining log had everything.

**Test.** `test_declared_loss_of_a_quorum_reuses_no_version` in `faults/test_copied_data_directories.py`.
The finder's script passes.
