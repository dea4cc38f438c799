# Where a node keeps what must outlive its data volume

## Problem

A node recognizes a restored data volume by a counter outside it. Release 0.4.0 wrote that counter to
the node directory, and ignored a failed write. The manual mounted that directory read-only in a
container. With three such nodes, restored snapshots gave two signed versions 2 with different labels
and a lost receipt, and `petrel status` exited with 0. Each feature had its own test, and no test had both.

## Options

These were reasoned, and only the last was built. None is on a timed path.

| Option | Assessment |
|---|---|
| Warn while the counter cannot be written | The default stays wrong |
| Require a writable node directory | The least code. It excludes secrets that a platform mounts read-only, and stops every existing container at its upgrade |
| A required option for a second directory | Also stops every existing container |
| Always the user's state directory | The systemd user's home is the data volume, so existing installations would lose the detection silently |
| Count a missing reference counter as a copy | Covers a container that is recreated without its volume, but each fresh copy of the node directories would then need a declaration and a dismissal |
| **The node directory or the user's state directory: a writable one, on another file system if possible** | Chosen. A node without any does not start. The image declares a volume for it |

The preference for another file system also covers `petrel cluster up` on a data volume, where the node
directory is part of the snapshot. The state directory's name includes the node directory's path, because a
rehearsed restore on the same machine would otherwise advance the real node's counter.

## What else it holds

The revoked tokens' hashes were already there, but applied only after a declared loss of nodes. They now
apply during every fork and restore. The directory also has the manifest with the highest privacy loss;
see [the recovery path](recovery-path.md).

No container engine has built the image. `tests/admin/test_containers.py` runs nodes with the same
directories and permissions.
