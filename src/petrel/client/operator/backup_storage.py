"""Where a backup's files are: the interface, and a local or mounted directory."""

import stat
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple, Protocol

from petrel.files.atomic_writes import replace_private_file
from petrel.files.directories import create_directory
from petrel.files.locks import lock_file

LOCK_FILE = ".lock"
ROUTINE_CHECK_BYTES = 2**32


class FileStatus(NamedTuple):
    size: int
    mtime_ns: int


class BackupStorage(Protocol):
    """A key is a relative path with slashes.

    An OSError from `read_file` means that the file is missing or damaged. A storage that cannot
    tell, as in a network failure, raises PetrelError.
    """

    routine_check_bytes: int
    """Each backup hashes this much of the unchanged files, the longest unchecked first."""

    def get_location(self, key: str = "") -> str:
        """Return the path or URL."""

    def get_status(self, key: str) -> FileStatus | None:
        """Return None if there is no such file. Like a listing, it may lag behind a write."""

    def list_entries(self, directory: str) -> dict[str, FileStatus | None]:
        """Return the entries by name, with None for those that are not files."""

    def read_file(self, key: str) -> bytes: ...

    def write_file(self, key: str, content: bytes) -> None:
        """Replace the file atomically and durably."""

    def delete_file(self, key: str) -> None: ...

    def exclude_other_writers(self, *index_keys: str) -> AbstractContextManager[None]:
        """Inside, a write of one of `index_keys` fails if another process has written that key."""


class DirectoryStorage:
    def __init__(self, path: Path) -> None:
        self._path = path
        self.routine_check_bytes = ROUTINE_CHECK_BYTES

    def get_location(self, key: str = "") -> str:
        return str(self._path / key)

    def get_status(self, key: str) -> FileStatus | None:
        with suppress(FileNotFoundError, NotADirectoryError):
            if stat.S_ISREG((status := (self._path / key).stat()).st_mode):
                return FileStatus(status.st_size, status.st_mtime_ns)
        return None

    def list_entries(self, directory: str) -> dict[str, FileStatus | None]:
        if not (path := self._path / directory).is_dir():
            return {}
        return {
            each.name: self.get_status(str(Path(directory, each.name))) for each in path.iterdir()
        }

    def read_file(self, key: str) -> bytes:
        return (self._path / key).read_bytes()

    def write_file(self, key: str, content: bytes) -> None:
        create_directory((self._path / key).parent)
        replace_private_file(self._path / key, content)

    def delete_file(self, key: str) -> None:
        (self._path / key).unlink()

    @contextmanager
    def exclude_other_writers(self, *index_keys: str) -> Iterator[None]:
        create_directory(self._path)
        with lock_file(self._path / LOCK_FILE, lambda: None):
            yield
