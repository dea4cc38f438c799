"""The data directory of a node: its lock, its format version and its stores."""

import os
import shutil
from pathlib import Path

from petrel.files.directories import create_directory
from petrel.files.locks import try_lock
from petrel.protocol.errors import PetrelError
from petrel.storage.blob_store import BlobStore
from petrel.storage.fragment_store import FragmentStore

# The version is a file name, so that no corrupt or torn content can make a node refuse to start.
FORMAT_MARKER = "format-1"


class DataDirectoryError(PetrelError):
    """The data directory is in use, inaccessible, or from a later release."""


class DataDirectory:
    """Holds an exclusive lock on `path` until the process exits."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.temporary_path = path / "tmp"
        try:
            create_directory(path)
            if not try_lock(os.open(path, os.O_RDONLY)):
                raise DataDirectoryError(f"another node is running on {path}")
            if markers := {marker.name for marker in path.glob("format-*")} - {FORMAT_MARKER}:
                raise DataDirectoryError(
                    f"{path} has {min(markers)}; this release reads {FORMAT_MARKER}"
                )
            (path / FORMAT_MARKER).touch()
            shutil.rmtree(self.temporary_path, ignore_errors=True)
            create_directory(self.temporary_path)
            self.fragments = FragmentStore(path / "fragments")
            self.blobs = BlobStore(path / "blobs", self.temporary_path)
        except OSError as error:
            raise DataDirectoryError(f"cannot use the data directory {path}: {error}") from error
