# Swapped or cloned data directories made every recovery loop

**Found by** a model that tested the core.

**Symptom.** With two data directories swapped, or one cloned, no node served, and none named the cause.

**Cause.** etcd's log has its member ID, so each member ran at another member's address.

**Fix.** Beside the [marker of its cluster](foreign-data-directory.md), a member directory has one of
its node, and any other node exits with both indices.

**What remains.** A directory of an earlier release has no marker, so a swap during the upgrade itself is
not noticed. Delete `data/etcd/node-*` after swapping those back.

**Cost.** One empty file.

**Test.** `test_swapped_directories_are_refused` in `faults/test_foreign_data_directory.py`.
The finder's script still exits with 1, because it expects a quorum without any action. The node with the
cloned directory now exits, and the others wait for it and say so, as for any node that is down.
