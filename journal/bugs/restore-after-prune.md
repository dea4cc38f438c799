# A restored cluster never published if its latest labels were lost and their parent pruned

**Found by.** A model that tested the operator's tools.

**How it showed.** After `teacher prune`, a backup with one damaged `codes` file was restored. The
next round closed, and the coordinator logged `no reachable node has the codes file` for ever. No
command helped.

**Cause.** The replacement for a lost state was the parent's, whenever etcd still had the parent's
record. A pruned version's files are neither present nor in `LOST_FILES`, so reading them was a
retryable error.

**Fix.** The search stops at the first kept version. It also continues into the archive, where it
used to give up although an intact version remained. Until the next publication, a prune is refused:
it would delete the version that the round builds on, and nodes could then disagree about the parent
state.

Two readers took a lost archive page for an empty one. `teacher retract 1` answered that version 1
was never published, and now works. A site that presented a version of such a page was told that it
belonged to a lost history, which makes an agent delete its checkpoints. The restore's warning now
says that the labels of such a page are lost too.
They answer as pruned ones.

**Cost.** `teacher prune` and retention wait for one publication after a restore that lost the
latest labels.

**Test.** `tests/admin/test_lost_files.py`.

The finder's script passed after this fix. Since a restore needs `round resume --confirm-repeated`,
it exits with 2 unless that option is added.
