# One full disk kept an intact majority down

**Found by** a model that tested recoveries.

**Symptom.** Every node answered "The nodes are comparing their etcd logs" until one node had free space. That followed a power cut, once a node had been added or an absent node returned.

**Cause.** A recovery needs the confirmation of every reporter. For that, a node must have synced the current node list and the admissions, and each write created a new file.

**Fix.** The node list, the admissions and the history each have two spare files of 32 KiB, which a node creates at its start. A write overwrites a spare, renames it, and keeps the former file as the next spare, so it needs no free block. The format is the same JSON, padded with spaces. A recovery also prefers any other node to one without the space for a start.

**What failed.**

- The first version passed its test, but not the reproduction. A restart on the full disk created an empty spare, and the next write selected that. Short spares are now deleted, and the test restarts the node.
- With the reserved space alone, the reproduction took 39 and 61 s from the full disk to a receipt. etcd started on that disk, committed, and exited a second later. The commit reset its failed starts, so every recovery selected it again.

**Options not taken.** A file that is deleted to make room loses the space to whatever fills the disk. Skipping the admission on ENOSPC would let a later recovery omit a node that holds commits.

**Cost.** Up to 288 KiB per node. A copy-on-write file system needs free space even to overwrite a block, and a disk that is already full at the first start of this release gets no spares.

**Tests.** `tests/metadata/test_reserved_space.py`, and the test with a full disk in `tests/metadata/test_absent_nodes.py`.
