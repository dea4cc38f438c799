"""A backup in a directory, which may be a prefix in object storage.

    index.json    a BackupIndex, followed by a line with the SHA-256 of the text before it
    files/        the files that it names; each name ends with the file's SHA-256
    copies/       a second copy of the index, and of the few files that many others depend on
    checks.json   when each file was last hashed; a restore does not need it
    previous-release.json   the last index of the release before an upgrade; its files are kept

Invariant: the index is replaced only after all its files are synced, and files are deleted only
after both copies of the index are replaced. So an interruption leaves the previous backup whole.
Only files with generated names are deleted, and never one that the cluster has lost. They were
listed before the index was fetched, so no later index of a concurrent backup needs them.
"""

import hashlib
import re
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

import msgspec

from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.download import download_file
from petrel.client.network.transport import Transport
from petrel.client.operator.backup_storage import LOCK_FILE, BackupStorage, FileStatus
from petrel.files.atomic_writes import TEMPORARY_SUFFIX
from petrel.protocol.errors import ErrorCode, PetrelError
from petrel.protocol.messages import Manifest
from petrel.protocol.recovery.backups import (
    FILE_NAME_PATTERN,
    BackupCompletion,
    BackupIndex,
    get_file_sha256,
    join_file_name,
    split_file_name,
)
from petrel.protocol.tasks import DEFAULT_TASK, get_task_route

INDEX_FILE = "index.json"
FILES_DIRECTORY = "files"
COPIES_DIRECTORY = "copies"
CHECKS_FILE = "checks.json"
PREVIOUS_RELEASE_FILE = "previous-release.json"
INDEX_KEYS = (INDEX_FILE, f"{COPIES_DIRECTORY}/{INDEX_FILE}")
FILE_SYSTEM_ENTRIES = ("lost+found", "@eaDir", "#recycle", ".snapshot", ".zfs", ".DS_Store")
"""File systems and file servers create these in otherwise empty directories."""
COPIED_KINDS = ("index-", "image-ids-", "image-keys-")
MAX_FILE_BYTES = 2**32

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


_UNCHECKED = _Check(-1, 0, 0)


class BackupDirectory:
    """All methods raise BackupError. With `task`, a file's name lacks that task's prefix."""

    def __init__(self, storage: BackupStorage, task: str = DEFAULT_TASK) -> None:
        self.storage = storage
        self.location = storage.get_location()
        self._task = task

    def get_file_location(self, name: str) -> str:
        return self.storage.get_location(self._list_keys(name)[0])

    def read_index(self) -> BackupIndex:
        """Return the first intact copy."""
        with self._translate_errors():
            if index := self._find_index():
                return index
            index_location = self.storage.get_location(INDEX_FILE)
            message = f"{self.location} is no backup: {index_location} does not exist"
            names = self.storage.list_entries("").keys()
            if names & {FILES_DIRECTORY, LOCK_FILE} and not self._list_foreign_keys():
                message += ". The first `petrel backup create` was interrupted, or is still running"
            raise BackupError(message)

    def read_file(self, name: str) -> bytes:
        """Return the first intact copy."""
        for key in self._list_keys(name):
            with suppress(OSError):
                content = self.storage.read_file(key)
                if hashlib.sha256(content).hexdigest() == get_file_sha256(name):
                    return content
        raise BackupError(f"{self.get_file_location(name)} is missing or damaged")

    def list_damaged_files(self, names: list[str], on_progress: FileProgress) -> list[str]:
        """Return those of `names` of which no copy is intact."""
        damaged_names = []
        for count, name in enumerate(names, 1):
            with self._translate_errors():
                if not any(map(self._is_intact, self._list_keys(name))):
                    damaged_names.append(name)
            on_progress(count, len(names))
        return damaged_names

    def verify_files(self, on_progress: FileProgress) -> BackupIndex:
        """Hash every copy of every file, and return the index."""
        index = self.read_index()
        # Release 0.2.0 made no second copies, and an interrupted run may not have finished them.
        copy_count = 2 if any(map(self.storage.get_status, [INDEX_KEYS[-1], CHECKS_FILE])) else 1
        index_keys = INDEX_KEYS[:copy_count]
        damaged_keys = [key for key in index_keys if not self._is_index_copy_usable(key, index)]
        for count, name in enumerate(index.files, 1):
            with self._translate_errors():
                keys = self._list_keys(name)[:copy_count]
                damaged_keys += [key for key in keys if not self._is_intact(key)]
            on_progress(count, len(index.files))
        if damaged_keys:
            raise BackupError(
                f"{len(damaged_keys)} of {len(index.files)} files are missing or damaged, such as "
                f"{self.storage.get_location(damaged_keys[0])}. While the cluster runs, `petrel "
                "backup create --repair` copies them again. A restore skips them, and names what "
                "is lost"
            )
        return index

    def update_backup(
        self, transport: Transport, should_check_all: bool, on_progress: FileProgress
    ) -> BackupUpdate:
        """Create, extend and repair the backup."""
        with self._translate_errors():
            if not self._find_index() and (foreign_keys := self._list_foreign_keys()):
                raise BackupError(
                    f"{self.location} is neither empty nor a backup: it has "
                    f"{self.storage.get_location(foreign_keys[0])}, and no {INDEX_FILE}"
                )
            with self.storage.exclude_other_writers(*INDEX_KEYS):
                previous = self._find_index()
                previous_names = set(previous.files if previous else [])
                # Hashing comes first, because the cluster soon deletes some files of an index.
                files, copies = map(self._list_generated_files, (FILES_DIRECTORY, COPIES_DIRECTORY))
                checks = self._check_files(files, should_check_all)
                index = self._fetch_index(transport)
                damaged_names = previous_names - checks.keys()
                index, byte_count = self._copy_files(transport, index, checks, on_progress)
                if previous and previous.release != index.release:
                    # That release may be unable to restore the new index.
                    self._write_index(PREVIOUS_RELEASE_FILE, previous)
                self._commit_index(index, checks)
                deletion_errors = self._delete_superseded_files(index, {*files, *checks}, {*copies})
        # The backup is complete even if the cluster does not record it.
        with suppress(ProblemError, TransportError):
            completion = BackupCompletion(index.created_at)
            transport.send_request("POST", "/v1/backup/completion", json=completion)
        repaired_names = sorted(damaged_names.intersection(index.files))
        return BackupUpdate(index, byte_count, repaired_names, deletion_errors)

    def _find_index(self) -> BackupIndex | None:
        index = next(filter(None, map(self._read_index_copy, INDEX_KEYS)), None)
        if index is None and any(map(self.storage.get_status, INDEX_KEYS)):
            index_location = self.storage.get_location(INDEX_FILE)
            raise BackupError(f"{index_location} is damaged; back up to another directory")
        return index

    def _is_index_copy_usable(self, key: str, index: BackupIndex) -> bool:
        """An interrupted backup leaves the previous index in a copy, and keeps all its files."""
        copy = self._read_index_copy(key)
        other_names = sorted(set(copy.files).difference(index.files)) if copy else []
        return bool(copy) and not self.list_damaged_files(other_names, lambda *_: None)

    def _list_foreign_keys(self) -> list[str]:
        """Return the keys of the entries that an interrupted first backup cannot have left."""
        keys: list[str] = []
        for name, status in self.storage.list_entries("").items():
            if name in (FILES_DIRECTORY, COPIES_DIRECTORY) and status is None:
                children = self.storage.list_entries(name).keys() - self._list_generated_files(name)
                keys += [f"{name}/{child}" for child in children]
            elif name != LOCK_FILE and not name.endswith(TEMPORARY_SUFFIX):
                keys.append(name)
        return sorted(key for key in keys if key.rpartition("/")[2] not in FILE_SYSTEM_ENTRIES)

    def _list_generated_files(self, directory: str) -> dict[str, FileStatus]:
        return {
            name: status
            for name, status in self.storage.list_entries(directory).items()
            if status and (re.fullmatch(FILE_NAME_PATTERN, name) or name.endswith(TEMPORARY_SUFFIX))
        }

    def _fetch_index(self, transport: Transport) -> BackupIndex:
        """Return the cluster's index, if it may replace that of the directory."""
        index = transport.send_request("POST", "/v1/backup").decode(BackupIndex)
        if previous := self._find_index():
            self._check_history(transport, previous, index)
        if names := self._list_irreplaceable_files(previous, index):
            raise BackupError(
                f"{self.location} has {len(names):,} intact files that the cluster has lost, such "
                f"as {names[0]}. Keep it, and back up to another directory. If `petrel backup "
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
            if _has_kind(name, "receipts-") and name.rpartition("-")[0] not in stems
        }
        if previous:
            unknown_names = set(index.lost_files).difference(previous.files, previous.lost_files)
            if any(_has_kind(name, "history-") for name in unknown_names):
                superseded_names = set(previous.files).difference(index.files)
                names.update(name for name in superseded_names if _has_kind(name, "history-"))
        names.update(index.lost_files)
        return sorted(name for name in names if any(map(self._is_intact, self._list_keys(name))))

    def _check_files(
        self, files: dict[str, FileStatus], should_check_all: bool
    ) -> dict[str, _Check]:
        """Return the checks of the `files` that are taken to be intact, by name."""
        previous: dict[str, _Check] = {}
        with suppress(FileNotFoundError, msgspec.DecodeError):
            content = self.storage.read_file(CHECKS_FILE)
            previous = msgspec.json.decode(content, type=dict[str, _Check])
        checks, hashed_bytes = {}, 0
        for name in sorted(files, key=lambda name: previous.get(name, _UNCHECKED).checked_at):
            check, status = previous.get(name, _UNCHECKED), files[name]
            is_due = should_check_all or hashed_bytes < self.storage.routine_check_bytes
            if is_due or (check.size, check.mtime_ns) != status:
                hashed_bytes += status.size
                if self._is_intact(f"{FILES_DIRECTORY}/{name}"):
                    checks[name] = _Check(*status, time.time())
            else:
                checks[name] = check
        return checks

    def _commit_index(self, index: BackupIndex, checks: dict[str, _Check]) -> None:
        for name in index.files:
            for key in self._list_keys(name)[1:]:
                if not self._is_intact(key):
                    self.storage.write_file(key, self.read_file(name))
        for key in INDEX_KEYS:
            self._write_index(key, index)
        kept_checks = {name: checks[name] for name in index.files}
        self.storage.write_file(CHECKS_FILE, msgspec.json.encode(kept_checks))

    def _write_index(self, key: str, index: BackupIndex) -> None:
        document = msgspec.json.encode(index)
        digest = hashlib.sha256(document).hexdigest().encode()
        self.storage.write_file(key, b"%s\n%s\n" % (document, digest))

    def _delete_superseded_files(
        self, index: BackupIndex, file_names: set[str], copy_names: set[str]
    ) -> list[str]:
        """Return the error messages. A lost file stays, since its read error may be transient."""
        kept_names, errors = {*index.files, *index.lost_files}, []
        if earlier := self._read_index_copy(PREVIOUS_RELEASE_FILE):
            kept_names.update(earlier.files)
        elif self.storage.get_status(PREVIOUS_RELEASE_FILE):
            location = self.storage.get_location(PREVIOUS_RELEASE_FILE)
            return [
                f"{location} is unreadable, so its files are unknown; delete it if it is unused"
            ]
        for directory, names in ((FILES_DIRECTORY, file_names), (COPIES_DIRECTORY, copy_names)):
            for name in sorted(names - kept_names):
                try:
                    self.storage.delete_file(f"{directory}/{name}")
                except (OSError, PetrelError) as error:
                    errors.append(str(error))
        return errors

    def _check_history(
        self, transport: Transport, previous: BackupIndex, index: BackupIndex
    ) -> None:
        """A cluster that went back must not overwrite the backup of what it lost."""
        if previous.cluster_id != index.cluster_id:
            raise BackupError(f"{self.location} is the backup of another cluster")
        versions = [(DEFAULT_TASK, previous.latest_version, previous.latest_signature)]
        versions += [(task, v.version, v.signature) for task, v in previous.task_versions.items()]
        for task, version, signature in versions:
            if version is None:
                continue
            try:
                response = transport.send_request(
                    "GET", get_task_route(task, f"/v1/teachers/{version}")
                )
                if response.decode(Manifest).signature == signature:
                    continue
            except ProblemError as error:
                if error.code not in (ErrorCode.NO_TEACHER, ErrorCode.NOT_FOUND):
                    raise
            subject = "the cluster" if task == DEFAULT_TASK else f"the cluster's task {task}"
            raise BackupError(
                f"{self.location} has a version {version} that {subject} lacks; keep it, and back "
                "up to another directory"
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
                    status = self.storage.get_status(self._list_keys(name)[0])
                    # If the storage lists the file late, the next backup hashes it.
                    checks[name] = _Check(*status, time.time()) if status else _UNCHECKED
                    on_progress(count, len(missing_names))
                return index, byte_count
            except ProblemError:
                if name in (index := self._fetch_index(transport)).files:
                    raise

    def _copy_file(self, transport: Transport, name: str) -> int:
        content = download_file(transport, f"/v1/backup/files/{name}", MAX_FILE_BYTES)
        if hashlib.sha256(content).hexdigest() != get_file_sha256(name):
            raise BackupError(f"{name} was damaged in transit; repeat the command")
        self.storage.write_file(self._list_keys(name)[0], content)
        return len(content)

    def _list_keys(self, name: str) -> list[str]:
        directories = [FILES_DIRECTORY, COPIES_DIRECTORY][: 1 + _has_kind(name, COPIED_KINDS)]
        return [f"{directory}/{join_file_name(self._task, name)}" for directory in directories]

    def _is_intact(self, key: str) -> bool:
        """A file that the disk cannot read is damaged. Raises PermissionError."""
        try:
            return hashlib.sha256(self.storage.read_file(key)).hexdigest() == get_file_sha256(key)
        except PermissionError:
            raise
        except OSError:
            return False

    def _read_index_copy(self, key: str) -> BackupIndex | None:
        """Return None unless the file is intact."""
        location = self.storage.get_location(key)
        try:
            document, _, digest = self.storage.read_file(key).rstrip().rpartition(b"\n")
        except PermissionError as error:
            raise BackupError(f"cannot read {location}: {error}") from error
        except OSError:
            return None
        if hashlib.sha256(document).hexdigest().encode() != digest:
            return None
        try:
            return msgspec.json.decode(document, type=BackupIndex)
        except msgspec.DecodeError as error:
            raise BackupError(f"{location} is from a later release: {error}") from error

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise BackupError(f"cannot use the backup {self.location}: {error}") from error


def _has_kind(name: str, prefixes: str | tuple[str, ...]) -> bool:
    return split_file_name(name)[1].startswith(prefixes)
