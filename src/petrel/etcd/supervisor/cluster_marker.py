"""Keeping a node from running on the data directory of another cluster or another node."""

import mmap
import re
from contextlib import suppress
from pathlib import Path

from petrel.etcd.supervisor.member_directory import MemberDirectoryError
from petrel.files.directories import sync_directory

STORED_ID_PATTERN = re.compile(rb'"cluster_id":"([0-9a-f]+)"')


def check_owner(path: Path, cluster_id: str, node_index: int) -> None:
    """Raise MemberDirectoryError if the member directory at `path` is not this node's.

    A recovery would rank another cluster's log with the others, and could replace them all with it.
    Another node's log has the member ID of that node, so no leader would be elected.
    """
    cluster_ids = _list_markers(path, "cluster") or _find_stored_ids(path / "member/snap/db")
    owners = [
        ("cluster", cluster_id, cluster_ids),
        ("node", str(node_index), _list_markers(path, "node")),
    ]
    for kind, expected_id, found_ids in owners:
        if found_ids and expected_id not in found_ids:
            raise MemberDirectoryError(
                f"{path.parent} has the data of {kind} {min(found_ids)}; expected {kind} "
                f"{expected_id}. Use this node's data directory, or an empty one"
            )


def mark_owner(path: Path, cluster_id: str, node_index: int) -> None:
    with suppress(OSError):  # On a full disk, a later start writes the markers.
        for marker_path in (path / f"cluster-{cluster_id}", path / f"node-{node_index}"):
            if not marker_path.exists():
                marker_path.touch()
                sync_directory(path)


def _list_markers(path: Path, kind: str) -> set[str]:
    return {marker.name.removeprefix(f"{kind}-") for marker in path.glob(f"{kind}-*")}


def _find_stored_ids(database_path: Path) -> set[str]:
    """Releases before 0.4.0 wrote no marker, but etcd stores their records as plain JSON."""
    if not database_path.exists() or database_path.stat().st_size == 0:
        return set()
    with (
        database_path.open("rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content,
    ):
        return {match.decode() for match in STORED_ID_PATTERN.findall(content)}
