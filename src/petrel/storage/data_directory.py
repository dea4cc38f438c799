"""The data directory of a node: its lock, its format version and its stores."""

import os
import re
from contextlib import suppress
from copy import copy
from pathlib import Path

from petrel.files.atomic_writes import TEMPORARY_SUFFIX
from petrel.files.directories import create_directory, open_descriptor, sync_directory
from petrel.files.locks import try_lock
from petrel.protocol.errors import ApiError, PetrelError
from petrel.protocol.tasks import get_task_directory
from petrel.storage.blob_store import BlobStore
from petrel.storage.disk import delete_paths
from petrel.storage.fragment_store import FragmentStore

# The version is a file name, so that no corrupt or torn content can make a node refuse to start.
FORMAT_MARKER = "format-1"
RESERVED_NAMES = ("blobs", "branches", "etcd", "fragments", "restore-plan", "tmp")
MEMBER_FILES = ("etcd/voter.json", "etcd/history.json", "etcd/nodes.json")
"""These identify a node's directory that has lost its FORMAT_MARKER."""
RESTORE_MARKER_PATTERN = re.compile("restored-[0-9a-f]{16,}")


class DataDirectoryError(PetrelError):
    """The data directory is in use, inaccessible, another program's, or from a later release."""


def has_started(path: Path) -> bool:
    """Return whether a node has ever run on the data directory."""
    return (path / "etcd").exists()


def _has_content(path: Path) -> bool:
    """An empty directory, or the mount point of an empty file system, has none."""
    if path.is_dir():
        return any(entry.name != "lost+found" for entry in path.iterdir())
    return path.exists()


class DataDirectory:
    """Holds an exclusive lock on `path` until `close`, or until the process exits.

    `restore_id` names the restore from which the node's history started, if any.
    """

    def __init__(self, path: Path, restore_id: str | None = None) -> None:
        self.path = path
        self.temporary_path = path / "tmp"
        self.restore_plan_path = path / "restore-plan"
        try:
            create_directory(path)
            self._lock_descriptor = os.open(path, os.O_RDONLY)
            if not try_lock(self._lock_descriptor):
                raise DataDirectoryError(f"another node is running on {path}")
            if markers := {marker.name for marker in path.glob("format-*")} - {FORMAT_MARKER}:
                raise DataDirectoryError(
                    f"{path} has {min(markers)}; this release reads {FORMAT_MARKER}"
                )
            if not sync_directory(path):
                raise DataDirectoryError(
                    f"the file system of {path} has no fsync of directories, which a node needs "
                    "to save uploads; use a local disk"
                )
            self._claim_directory()
            self._check_history(restore_id)
            create_directory(self.temporary_path)
            create_directory(path / "fragments")
            self.fragments = FragmentStore(path / "fragments")
            self.blobs = BlobStore(path / "blobs", self.temporary_path)
            self.computed_blobs = BlobStore(self.temporary_path / "blobs", self.temporary_path)
            self._delete_temporary_files()
            if self.restore_plan_path.exists():
                self._sync_restored_files()
        except OSError as error:
            raise DataDirectoryError(f"cannot use the data directory {path}: {error}") from error

    def close(self) -> None:
        os.close(self._lock_descriptor)

    def select_task(self, task: str) -> "DataDirectory":
        """Return a view with the blobs of `task`, which no other task lists. Raises OSError."""
        view, temporary_path = copy(self), self.temporary_path
        view.blobs = BlobStore(get_task_directory(self.path / "blobs", task), temporary_path)
        view.computed_blobs = BlobStore(
            get_task_directory(temporary_path / "blobs", task), temporary_path
        )
        return view

    def _claim_directory(self) -> None:
        """Write the marker, unless another program uses a name under which a node deletes files."""
        path = self.path
        if (path / FORMAT_MARKER).exists():
            return
        if not any((path / name).exists() for name in MEMBER_FILES):
            for entry in [*(path / name for name in RESERVED_NAMES), *self._list_restore_markers()]:
                if _has_content(entry):
                    raise DataDirectoryError(
                        f"{entry} exists, but {path} is not a node's data directory. Use an "
                        f"empty or new directory, such as {path / 'petrel'}"
                    )
        (path / FORMAT_MARKER).touch()
        sync_directory(path)

    def _delete_temporary_files(self) -> None:
        """Delete only names that a node generates. A file that remains costs only its space."""
        paths = [self.temporary_path / "blobs" / str(n) for n in self.computed_blobs.list_blobs()]
        paths += self.temporary_path.glob("blobs/tasks/*/*")
        with suppress(ApiError):
            delete_paths([*paths, *self.temporary_path.glob(f"*{TEMPORARY_SUFFIX}")])

    def _sync_restored_files(self) -> None:
        """An operator may have copied them here without a sync."""
        blob_paths = [self.path / "blobs" / str(name) for name in self.blobs.list_blobs()]
        blob_paths += [*self.path.glob("blobs/tasks/**/*"), *self.path.glob("blobs/tasks")]
        for path in [*blob_paths, self.restore_plan_path, self.path / "blobs", self.path]:
            with open_descriptor(path, os.O_RDONLY) as descriptor:
                os.fsync(descriptor)
        with suppress(PermissionError):
            sync_directory(self.path.parent)

    def _list_restore_markers(self) -> set[Path]:
        return {path for path in self.path.iterdir() if RESTORE_MARKER_PATTERN.fullmatch(path.name)}

    def _check_history(self, restore_id: str | None) -> None:
        """Keep the disks of two histories from meeting in one cluster."""
        markers = self._list_restore_markers()
        expected = {self.path / f"restored-{restore_id}"} if restore_id else set()
        if markers == expected:
            return
        if has_started(self.path):
            raise DataDirectoryError(
                f"{self.path} and node.toml are of different histories, because the cluster was "
                "restored from a backup. Use the restored node directory with its data/"
            )
        for marker in markers - expected:
            marker.unlink()
        for marker in expected:
            marker.touch()
        sync_directory(self.path)
