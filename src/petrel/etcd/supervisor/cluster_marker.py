"""Keeping the data directory of another cluster out of this one."""

import mmap
import re
from contextlib import suppress
from pathlib import Path

from petrel.etcd.supervisor.member_directory import MemberDirectoryError
from petrel.files.directories import sync_directory

MARKER_PREFIX = "cluster-"
STORED_ID_PATTERN = re.compile(rb'"cluster_id":"([0-9a-f]+)"')


def claim_directory(path: Path, cluster_id: str) -> None:
    """Mark the member directory at `path`. Raises MemberDirectoryError if it is another cluster's.

    A recovery would rank that cluster's log with the others, and could replace them all with it.
    """
    if (marker_path := path / f"{MARKER_PREFIX}{cluster_id}").exists():
        return
    marked_ids = {each.name.removeprefix(MARKER_PREFIX) for each in path.glob(f"{MARKER_PREFIX}*")}
    found_ids = marked_ids or _find_stored_ids(path / "member" / "snap" / "db")
    if found_ids and cluster_id not in found_ids:
        raise MemberDirectoryError(
            f"{path.parent} has the data of cluster {min(found_ids)}, but this node belongs to "
            f"cluster {cluster_id}. Use this node's data directory, or an empty one"
        )
    with suppress(OSError):  # On a full disk, the next start reads the database again.
        marker_path.touch()
        sync_directory(path)


def _find_stored_ids(database_path: Path) -> set[str]:
    """Releases before 0.4.0 wrote no marker, but etcd stores their records as plain JSON."""
    if not database_path.exists() or database_path.stat().st_size == 0:
        return set()
    with (
        database_path.open("rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content,
    ):
        return {match.decode() for match in STORED_ID_PATTERN.findall(content)}
