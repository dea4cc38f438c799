"""Keeping the data of a branch (etcd/supervisor/branches.py) outside the node's stores."""

import contextlib
import os
from pathlib import Path

import structlog

from petrel.etcd.supervisor.member_directory import BLANK_FILE, BRANCH_FILE, LOG_FILES
from petrel.files.directories import create_directory, sync_directory
from petrel.files.locks import try_lock

BRANCHES_DIRECTORY = "branches"
MOVED_NAMES = ("blobs", "fragments", *(f"etcd/{name}" for name in LOG_FILES))

logger = structlog.get_logger()


def has_marked_branch(data_path: Path) -> bool:
    return (data_path / "etcd" / BRANCH_FILE).exists()


def move_branch_data(data_path: Path) -> None:
    """Move the data if the supervisor has marked it. Can be repeated after a crash.

    It must precede the opening of the stores. The node list stays, so no new branch can start.
    """
    if not has_marked_branch(data_path):
        return
    marker_path = data_path / "etcd" / BRANCH_FILE
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open(data_path, os.O_RDONLY))
        if not try_lock(descriptor):
            return
        target_path = data_path / BRANCHES_DIRECTORY / str(marker_path.stat().st_mtime_ns // 10**9)
        create_directory(target_path / "etcd")
        for name in MOVED_NAMES:
            with contextlib.suppress(FileNotFoundError):
                (data_path / name).rename(target_path / name)
        for directory in (target_path / "etcd", target_path, data_path / "etcd", data_path):
            sync_directory(directory)
        marker_path.rename(marker_path.with_name(BLANK_FILE))
        sync_directory(marker_path.parent)
    logger.error("branch data moved", directory=str(target_path))


def find_branch_directory(data_path: Path) -> Path | None:
    """Return the directory of the moved data, until an operator has removed it."""
    path = data_path / BRANCHES_DIRECTORY
    return path.absolute() if os.access(path, os.F_OK) else None
