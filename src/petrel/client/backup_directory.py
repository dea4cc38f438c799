"""A backup in a directory.

    index.json    a BackupIndex, followed by a line with the SHA-256 of the text before it
    files/        the files that it names; each name ends with the file's SHA-256

Invariant: the index is replaced only after all its files are synced, and files are deleted only
after that. So an interruption leaves the previous backup whole.
"""

import hashlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from petrel.client.download import download_file
from petrel.client.errors import ProblemError
from petrel.client.transport import Transport
from petrel.files.atomic_writes import replace_private_file
from petrel.files.directories import create_directory
from petrel.files.locks import lock_file
from petrel.protocol.backups import BackupIndex, get_file_sha256
from petrel.protocol.errors import ErrorCode, PetrelError
from petrel.protocol.messages import Manifest

INDEX_FILE = "index.json"
FILES_DIRECTORY = "files"
MAX_FILE_BYTES = 2**32

FileProgress = Callable[[int, int], None]
"""Takes the number of finished files, and their total."""


class BackupError(PetrelError):
    """A backup is absent, damaged or unwritable, or does not belong to the cluster."""


class BackupDirectory:
    """All methods raise BackupError."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def get_file_path(self, name: str) -> Path:
        return self.path / FILES_DIRECTORY / name

    def read_index(self) -> BackupIndex:
        path = self.path / INDEX_FILE
        with self._translate_errors():
            document, _, digest = path.read_bytes().rstrip().rpartition(b"\n")
        if hashlib.sha256(document).hexdigest().encode() != digest:
            raise BackupError(f"{path} is damaged; delete it and create the backup again")
        try:
            return msgspec.json.decode(document, type=BackupIndex)
        except msgspec.DecodeError as error:
            raise BackupError(f"{path} is from a later release: {error}") from error

    def read_file(self, name: str) -> bytes:
        with self._translate_errors():
            content = self.get_file_path(name).read_bytes()
        if hashlib.sha256(content).hexdigest() != get_file_sha256(name):
            raise BackupError(f"{self.get_file_path(name)} is damaged")
        return content

    def verify_files(self, on_progress: FileProgress) -> BackupIndex:
        """Hash every file, and return the index."""
        index, damaged_names = self.read_index(), []
        for count, name in enumerate(index.files, 1):
            if not self._is_intact(name):
                damaged_names.append(name)
            on_progress(count, len(index.files))
        if damaged_names:
            raise BackupError(
                f"{len(damaged_names)} of {len(index.files)} files are missing or damaged, such as "
                f"{self.get_file_path(damaged_names[0])}. While the cluster runs, `petrel backup "
                "create --repair` copies them again"
            )
        return index

    def update_backup(
        self, transport: Transport, should_repair: bool, on_progress: FileProgress
    ) -> tuple[BackupIndex, int]:
        """Create or extend the backup; return its index and the number of copied bytes."""
        with self._translate_errors():
            if not (self.path / FILES_DIRECTORY).is_dir() and any(self.path.glob("*")):
                raise BackupError(f"{self.path} is neither empty nor a backup")
            create_directory(self.path / FILES_DIRECTORY)
            with lock_file(self.path / ".lock", lambda: None):
                index = _fetch_index(transport)
                if (self.path / INDEX_FILE).exists():
                    self._check_history(transport, index)
                index, byte_count = self._copy_files(transport, index, should_repair, on_progress)
                document = msgspec.json.encode(index)
                digest = hashlib.sha256(document).hexdigest().encode()
                replace_private_file(self.path / INDEX_FILE, b"%s\n%s\n" % (document, digest))
                names = set(index.files)
                for path in (self.path / FILES_DIRECTORY).iterdir():
                    if path.name not in names:
                        path.unlink()
        return index, byte_count

    def _check_history(self, transport: Transport, index: BackupIndex) -> None:
        """A cluster that went back must not overwrite the backup of what it lost."""
        previous = self.read_index()
        if previous.cluster_id != index.cluster_id:
            raise BackupError(f"{self.path} is the backup of another cluster")
        if previous.latest_version is None:
            return
        try:
            response = transport.send_request("GET", f"/v1/teachers/{previous.latest_version}")
            if response.decode(Manifest).signature == previous.latest_signature:
                return
        except ProblemError as error:
            if error.code is not ErrorCode.NO_TEACHER:
                raise
        raise BackupError(
            f"{self.path} has a version {previous.latest_version} that the cluster lacks; keep "
            "it, and back up to another directory"
        )

    def _copy_files(
        self,
        transport: Transport,
        index: BackupIndex,
        should_repair: bool,
        on_progress: FileProgress,
    ) -> tuple[BackupIndex, int]:
        """Return the index whose files are now present. The cluster deletes superseded files."""
        is_present = self._is_intact if should_repair else lambda n: self.get_file_path(n).exists()
        byte_count = 0
        while True:
            missing_names = [name for name in index.files if not is_present(name)]
            try:
                for count, name in enumerate(missing_names, 1):
                    byte_count += self._copy_file(transport, name)
                    on_progress(count, len(missing_names))
                return index, byte_count
            except ProblemError:
                if name in (index := _fetch_index(transport)).files:
                    raise

    def _copy_file(self, transport: Transport, name: str) -> int:
        content = download_file(transport, f"/v1/backup/files/{name}", MAX_FILE_BYTES)
        if hashlib.sha256(content).hexdigest() != get_file_sha256(name):
            raise BackupError(f"{name} was damaged in transit; repeat the command")
        replace_private_file(self.get_file_path(name), content)
        return len(content)

    def _is_intact(self, name: str) -> bool:
        path = self.get_file_path(name)
        if not path.exists():
            return False
        with self._translate_errors(), path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest() == get_file_sha256(name)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise BackupError(f"cannot use the backup {self.path}: {error}") from error


def _fetch_index(transport: Transport) -> BackupIndex:
    return transport.send_request("POST", "/v1/backup").decode(BackupIndex)
