"""The data directory of a node: its lock, its format version and its stores."""

import os
import shutil
from pathlib import Path

from petrel.files.directories import create_directory, sync_directory
from petrel.files.locks import try_lock
from petrel.protocol.errors import PetrelError
from petrel.storage.blob_store import BlobStore
from petrel.storage.fragment_store import FragmentStore

# The version is a file name, so that no corrupt or torn content can make a node refuse to start.
FORMAT_MARKER = "format-1"


class DataDirectoryError(PetrelError):
    """The data directory is in use, inaccessible, or from a later release."""


def has_started(path: Path) -> bool:
    """Return whether a node has ever run on the data directory."""
    return (path / "etcd").exists()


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
            (path / FORMAT_MARKER).touch()
            self._check_history(restore_id)
            shutil.rmtree(self.temporary_path, ignore_errors=True)
            create_directory(self.temporary_path)
            self.fragments = FragmentStore(path / "fragments")
            self.blobs = BlobStore(path / "blobs", self.temporary_path)
            self.computed_blobs = BlobStore(self.temporary_path / "blobs", self.temporary_path)
        except OSError as error:
            raise DataDirectoryError(f"cannot use the data directory {path}: {error}") from error

    def close(self) -> None:
        os.close(self._lock_descriptor)

    def _check_history(self, restore_id: str | None) -> None:
        """Keep the disks of two histories from meeting in one cluster."""
        markers = set(self.path.glob("restored-*"))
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
