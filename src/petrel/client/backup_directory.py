"""A backup in a directory.

    index.json    a BackupIndex, followed by a line with the SHA-256 of the text before it
    files/        the files that it names; each name ends with the file's SHA-256
    copies/       a second copy of the index, and of the few files that many others depend on
    checks.json   when each file was last hashed; a restore does not need it

Invariant: the index is replaced only after all its files are synced, and files are deleted only
after that. So an interruption leaves the previous backup whole. Only files with generated names
are deleted, and never one that the cluster has lost.
"""

import hashlib
import re
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec

from petrel.client.download import download_file
from petrel.client.errors import ProblemError, TransportError
from petrel.client.transport import Transport
from petrel.files.atomic_writes import TEMPORARY_SUFFIX, replace_private_file
from petrel.files.directories import create_directory
from petrel.files.locks import lock_file
from petrel.protocol.backups import (
    FILE_NAME_PATTERN,
    BackupCompletion,
    BackupIndex,
    get_file_sha256,
)
from petrel.protocol.errors import ErrorCode, PetrelError
from petrel.protocol.messages import Manifest

INDEX_FILE = "index.json"
FILES_DIRECTORY = "files"
COPIES_DIRECTORY = "copies"
CHECKS_FILE = "checks.json"
LOCK_FILE = ".lock"
FILE_SYSTEM_ENTRIES = ("lost+found", "@eaDir", "#recycle", ".snapshot", ".zfs", ".DS_Store")
"""File systems and file servers create these in otherwise empty directories."""
COPIED_KINDS = ("index-", "image-ids-", "image-keys-")
MAX_FILE_BYTES = 2**32
ROUTINE_CHECK_BYTES = 2**32
"""Each backup hashes this much of the files that seem unchanged, the longest unchecked first."""

FileProgress = Callable[[int, int], None]
"""Takes the number of finished files, and their total."""


class BackupError(PetrelError):
    """A backup is absent, damaged or unwritable, or does not belong to the cluster."""


@dataclass(frozen=True)
class BackupUpdate:
    """`repaired_names` are the files of the previous backup that were missing or damaged.

    `deletion_errors` has one message for each superseded file that could not be deleted.
    """

    index: BackupIndex
    copied_byte_count: int
    repaired_names: list[str]
    deletion_errors: list[str]


class _Check(msgspec.Struct, array_like=True):
    """The file was intact at `checked_at`, with this size and modification time."""

    size: int
    mtime_ns: int
    checked_at: float


class BackupDirectory:
    """All methods raise BackupError."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def get_file_path(self, name: str) -> Path:
        return self.path / FILES_DIRECTORY / name

    def read_index(self) -> BackupIndex:
        """Return the first intact copy."""
        paths = self._list_index_paths()
        if not any(path.exists() for path in paths):
            message = f"{self.path} is no backup: {paths[0]} does not exist"
            if all((self.path / name).exists() for name in (FILES_DIRECTORY, LOCK_FILE)):
                message += ". The first `petrel backup create` was interrupted, or is still running"
            raise BackupError(message)
        document = next(filter(None, map(_read_index_document, paths)), None)
        if document is None:
            raise BackupError(f"{paths[0]} is damaged; back up to another directory")
        try:
            return msgspec.json.decode(document, type=BackupIndex)
        except msgspec.DecodeError as error:
            raise BackupError(f"{paths[0]} is from a later release: {error}") from error

    def read_file(self, name: str) -> bytes:
        """Return the first intact copy."""
        for path in self._list_paths(name):
            with suppress(OSError):
                content = path.read_bytes()
                if hashlib.sha256(content).hexdigest() == get_file_sha256(name):
                    return content
        raise BackupError(f"{self.get_file_path(name)} is missing or damaged")

    def list_damaged_files(self, names: list[str], on_progress: FileProgress) -> list[str]:
        """Return those of `names` of which no copy is intact."""
        damaged_names = []
        for count, name in enumerate(names, 1):
            with self._translate_errors():
                if not any(map(_is_intact, self._list_paths(name))):
                    damaged_names.append(name)
            on_progress(count, len(names))
        return damaged_names

    def verify_files(self, on_progress: FileProgress) -> BackupIndex:
        """Hash every copy of every file, and return the index."""
        index = self.read_index()
        # Release 0.2.0 made no second copies, and an interrupted run may not have finished them.
        final_paths = [self._list_index_paths()[-1], self.path / CHECKS_FILE]
        copy_count = 2 if any(path.exists() for path in final_paths) else 1
        index_paths = self._list_index_paths()[:copy_count]
        damaged_paths = [path for path in index_paths if _read_index_document(path) is None]
        for count, name in enumerate(index.files, 1):
            with self._translate_errors():
                paths = self._list_paths(name)[:copy_count]
                damaged_paths += [path for path in paths if not _is_intact(path)]
            on_progress(count, len(index.files))
        if damaged_paths:
            raise BackupError(
                f"{len(damaged_paths)} of {len(index.files)} files are missing or damaged, such as "
                f"{damaged_paths[0]}. While the cluster runs, `petrel backup create --repair` "
                "copies them again. A restore skips them, and names what is lost"
            )
        return index

    def update_backup(
        self, transport: Transport, should_check_all: bool, on_progress: FileProgress
    ) -> BackupUpdate:
        """Create, extend and repair the backup."""
        with self._translate_errors():
            if not self._find_index() and (foreign_paths := self._list_foreign_paths()):
                raise BackupError(
                    f"{self.path} is neither empty nor a backup: it has {foreign_paths[0]}, "
                    f"and no {INDEX_FILE}"
                )
            create_directory(self.path / FILES_DIRECTORY)
            with lock_file(self.path / LOCK_FILE, lambda: None):
                previous = self._find_index()
                previous_names = set(previous.files if previous else [])
                # Hashing comes first, because the cluster soon deletes some files of an index.
                checks = self._check_files(should_check_all)
                index = self._fetch_index(transport)
                damaged_names = previous_names - checks.keys()
                index, byte_count = self._copy_files(transport, index, checks, on_progress)
                self._commit_index(index, checks)
                deletion_errors = self._delete_superseded_files(index)
        # Nodes of release 0.2.0 lack this route, and the backup is complete in any case.
        with suppress(ProblemError, TransportError):
            completion = BackupCompletion(index.created_at)
            transport.send_request("POST", "/v1/backup/completion", json=completion)
        repaired_names = sorted(damaged_names.intersection(index.files))
        return BackupUpdate(index, byte_count, repaired_names, deletion_errors)

    def _find_index(self) -> BackupIndex | None:
        has_index = any(path.exists() for path in self._list_index_paths())
        return self.read_index() if has_index else None

    def _list_foreign_paths(self) -> list[Path]:
        """Return the entries that an interrupted first backup cannot have left."""
        paths: list[Path] = []
        for path in self.path.glob("*"):
            if path.name in (FILES_DIRECTORY, COPIES_DIRECTORY) and path.is_dir():
                paths += [child for child in path.iterdir() if not _is_generated_file(child)]
            elif path.name != LOCK_FILE and path.suffix != TEMPORARY_SUFFIX:
                paths.append(path)
        return sorted(path for path in paths if path.name not in FILE_SYSTEM_ENTRIES)

    def _fetch_index(self, transport: Transport) -> BackupIndex:
        """Return the cluster's index, if it may replace that of the directory."""
        index = transport.send_request("POST", "/v1/backup").decode(BackupIndex)
        if previous := self._find_index():
            self._check_history(transport, previous, index)
        if names := self._list_irreplaceable_files(previous, index):
            raise BackupError(
                f"{self.path} has {len(names):,} intact files that the cluster has lost, such as "
                f"{names[0]}. Keep it, and back up to another directory. If `petrel backup "
                "verify` accepts it, a restore from it recovers those files"
            )
        return index

    def _list_irreplaceable_files(
        self, previous: BackupIndex | None, index: BackupIndex
    ) -> list[str]:
        """Return the intact files that the cluster has lost.

        It cannot name the files of a lost archive page. Their receipts reveal them, because a
        cluster never deletes the receipts of a round. A history file is superseded by one that
        includes its content, so it becomes irreplaceable if the cluster loses a later one.
        """
        stems = {name.rpartition("-")[0] for name in index.files}
        names = {
            name
            for name in (previous.files if previous else [])
            if name.startswith("receipts-") and name.rpartition("-")[0] not in stems
        }
        if previous:
            unknown_names = set(index.lost_files).difference(previous.files, previous.lost_files)
            if any(name.startswith("history-") for name in unknown_names):
                superseded_names = set(previous.files).difference(index.files)
                names.update(name for name in superseded_names if name.startswith("history-"))
        names.update(index.lost_files)
        return sorted(name for name in names if any(map(_is_intact, self._list_paths(name))))

    def _check_files(self, should_check_all: bool) -> dict[str, _Check]:
        """Return the checks of the files that are taken to be intact, by name."""
        previous: dict[str, _Check] = {}
        with suppress(FileNotFoundError, msgspec.DecodeError):
            content = (self.path / CHECKS_FILE).read_bytes()
            previous = msgspec.json.decode(content, type=dict[str, _Check])
        checks, hashed_bytes, unchecked = {}, 0, _Check(-1, 0, 0)
        paths = filter(_is_generated_file, (self.path / FILES_DIRECTORY).iterdir())
        for path in sorted(paths, key=lambda path: previous.get(path.name, unchecked).checked_at):
            check, current = previous.get(path.name, unchecked), _create_check(path)
            is_due = should_check_all or hashed_bytes < ROUTINE_CHECK_BYTES
            if is_due or (check.size, check.mtime_ns) != (
                current.size,
                current.mtime_ns,
            ):
                hashed_bytes += current.size
                if _is_intact(path):
                    checks[path.name] = current
            else:
                checks[path.name] = check
        return checks

    def _commit_index(self, index: BackupIndex, checks: dict[str, _Check]) -> None:
        create_directory(self.path / COPIES_DIRECTORY)
        for name in index.files:
            for path in self._list_paths(name)[1:]:
                if not _is_intact(path):
                    replace_private_file(path, self.read_file(name))
        document = msgspec.json.encode(index)
        digest = hashlib.sha256(document).hexdigest().encode()
        for path in self._list_index_paths():
            replace_private_file(path, b"%s\n%s\n" % (document, digest))
        kept_checks = {name: checks[name] for name in index.files}
        replace_private_file(self.path / CHECKS_FILE, msgspec.json.encode(kept_checks))

    def _delete_superseded_files(self, index: BackupIndex) -> list[str]:
        """Return the error messages. A lost file stays, since its read error may be transient."""
        kept_names, errors = {*index.files, *index.lost_files}, []
        for directory in (FILES_DIRECTORY, COPIES_DIRECTORY):
            for path in (self.path / directory).iterdir():
                try:
                    if path.name not in kept_names and _is_generated_file(path):
                        path.unlink()
                except OSError as error:
                    errors.append(str(error))
        return errors

    def _check_history(
        self, transport: Transport, previous: BackupIndex, index: BackupIndex
    ) -> None:
        """A cluster that went back must not overwrite the backup of what it lost."""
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
        checks: dict[str, _Check],
        on_progress: FileProgress,
    ) -> tuple[BackupIndex, int]:
        """Return the index whose files are now present. The cluster deletes superseded files."""
        byte_count = 0
        while True:
            missing_names = [name for name in index.files if name not in checks]
            try:
                for count, name in enumerate(missing_names, 1):
                    byte_count += self._copy_file(transport, name)
                    checks[name] = _create_check(self.get_file_path(name))
                    on_progress(count, len(missing_names))
                return index, byte_count
            except ProblemError:
                if name in (index := self._fetch_index(transport)).files:
                    raise

    def _copy_file(self, transport: Transport, name: str) -> int:
        content = download_file(transport, f"/v1/backup/files/{name}", MAX_FILE_BYTES)
        if hashlib.sha256(content).hexdigest() != get_file_sha256(name):
            raise BackupError(f"{name} was damaged in transit; repeat the command")
        replace_private_file(self.get_file_path(name), content)
        return len(content)

    def _list_paths(self, name: str) -> list[Path]:
        has_copy = name.startswith(COPIED_KINDS)
        return [self.get_file_path(name), self.path / COPIES_DIRECTORY / name][: 1 + has_copy]

    def _list_index_paths(self) -> list[Path]:
        return [self.path / INDEX_FILE, self.path / COPIES_DIRECTORY / INDEX_FILE]

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise BackupError(f"cannot use the backup {self.path}: {error}") from error


def _is_intact(path: Path) -> bool:
    """A file that the disk cannot read is damaged. Raises PermissionError."""
    try:
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest() == get_file_sha256(path.name)
    except PermissionError:
        raise
    except OSError:
        return False


def _read_index_document(path: Path) -> bytes | None:
    """Return None unless the file is intact."""
    try:
        document, _, digest = path.read_bytes().rstrip().rpartition(b"\n")
    except PermissionError as error:
        raise BackupError(f"cannot read {path}: {error}") from error
    except OSError:
        return None
    return document if hashlib.sha256(document).hexdigest().encode() == digest else None


def _create_check(path: Path) -> _Check:
    status = path.stat()
    return _Check(status.st_size, status.st_mtime_ns, time.time())


def _is_generated_file(path: Path) -> bool:
    is_generated = re.fullmatch(FILE_NAME_PATTERN, path.name) or path.suffix == TEMPORARY_SUFFIX
    return bool(is_generated) and path.is_file()
