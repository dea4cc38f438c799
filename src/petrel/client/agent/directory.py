"""The agent's directory. Nothing in it leaves the site.

    state.json          the lineage and the round in progress
    checkpoints/<N>/    what the learner saved
    best/               a copy of the best checkpoint, with provenance.json
    report.json         each checkpoint's score and versions, and the gain
    health.json         what the agent is doing, and what needs attention
    .owned/<N>          an empty file that marks checkpoints/<N> as the agent's
    .teachers/          the signed documents for provenance.json
    .split.npz          the private images that the built-in learner has trained or validated on

Invariant: replacing `state.json` commits a change. A checkpoint is synced before the state names
it, and all else is derived from the state, so a kill at any point loses only unfinished work.
Only a rollback deletes checkpoints first, because a full disk may prevent its commit.
The state has the digests of each checkpoint's files, and only files that match them are used.
"""

import os
import stat
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from datetime import datetime
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from petrel.client.agent.lineage import Checkpoint, Lineage
from petrel.client.agent.provenance import (
    FILE_NAMES,
    NUMBER_FILE_NAME,
    Provenance,
    TeacherRecord,
    compute_file_digests,
    drop_linked_files,
    find_damaged_file,
    find_provenance_path,
)
from petrel.client.agent.teacher_records import TeacherRecords
from petrel.client.agent.trees import delete_tree, make_writable, sync_tree
from petrel.client.errors import StateError
from petrel.client.state import delete_old_temporary_files
from petrel.files.atomic_writes import replace_atomically
from petrel.files.directories import copy_tree, create_directory, open_descriptor, sync_directory
from petrel.files.locks import LockTimeoutError, lock_file
from petrel.protocol.tasks import DEFAULT_TASK

FORMAT_VERSION = 1
LOCK_TIMEOUT_SECONDS = 10
"""A killed agent holds its lock until the kernel has freed its memory."""
GROUP_READABLE_MODE = 0o750


class DamagedCheckpointError(StateError):
    def __init__(self, path: Path) -> None:
        super().__init__(f"{path} is missing, or has another SHA-256 than when it was saved")


class CheckpointReadError(StateError):
    """It is no evidence of damage, and may end."""


class AgentState(Struct, frozen=True):
    """`round` is set before an upload to it is sent, and reset once its teacher is used."""

    format_version: int = FORMAT_VERSION
    cluster_id: str | None = None
    task: str = DEFAULT_TASK
    site: str | None = None
    lineage: Lineage = Lineage()
    round: int | None = None
    last_round: int | None = None
    last_round_at: datetime | None = None
    proxy_set_id: str | None = None
    """The set that the agent last used. Release 0.5.0 did not record it."""


class Health(Struct, frozen=True):
    """`last_round` is the last one that the site voted in and learnt from, as its mode allows."""

    is_healthy: bool
    activity: str
    updated_at: datetime
    last_round: int | None
    last_round_at: datetime | None
    error: str | None
    warnings: list[str]


class _FormatVersion(Struct):
    format_version: int


class _ReportedBest(Struct):
    best_checkpoint: int
    best_directory: str | None


class AgentDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.best_path = self.path / "best"
        self.split_path = self.path / ".split.npz"
        self.teacher_records = TeacherRecords(self.path / ".teachers")
        self._checkpoints_path = self.path / "checkpoints"
        self._markers_path = self.path / ".owned"
        self._copy_path = self.path / ".best-new"
        self._deleted_path = self.path / ".best-old"

    @contextmanager
    def lock_agent(self) -> Iterator[None]:
        """Raises StateError if another agent uses the directory, or it is not writable."""
        with ExitStack() as stack:
            try:
                create_directory(self._checkpoints_path)
                lock = lock_file(self.path / ".lock", timeout_seconds=LOCK_TIMEOUT_SECONDS)
                stack.enter_context(_detach_in_children(stack.enter_context(lock)))
            except (LockTimeoutError, OSError) as error:
                raise StateError(f"cannot use the agent's directory: {error}") from error
            yield

    def inherit_group_access(self, state_directory: Path) -> None:
        """Let the group read `agent/SITE` if the state directory has the service's mode, 0750."""
        with suppress(OSError):
            if stat.S_IMODE(state_directory.stat().st_mode) == GROUP_READABLE_MODE:
                for path in (self.path.parent, self.path):
                    path.chmod(GROUP_READABLE_MODE)

    def read_state(self) -> AgentState:
        """Raises StateError, also if a file of unknown origin has one of the agent's names."""
        path = self.path / "state.json"
        state = self._decode_state(path) if path.exists() else AgentState()
        if not state.lineage.checkpoints and (unknown_paths := self._list_unknown_paths()):
            raise StateError(
                f"{self.path} has {unknown_paths[0].relative_to(self.path)}, but no state.json "
                "that describes it, so the agent will not replace it. Choose another directory "
                "with --agent-directory or, if this one was an agent's, restore its state.json"
            )
        checkpoints = [self._add_missing_digests(each) for each in state.lineage.checkpoints]
        return replace(state, lineage=replace(state.lineage, checkpoints=checkpoints))

    def _add_missing_digests(self, checkpoint: Checkpoint) -> Checkpoint:
        """Before 0.6.0, only `provenance.json` had digests, and before 0.5.0 nothing had."""
        if checkpoint.file_digests:
            return checkpoint
        path, copy_digests = self.get_checkpoint_path(checkpoint.number), {}
        try:
            digests = compute_file_digests(path)
            if self._read_best_number() == checkpoint.number:
                copy_digests = compute_file_digests(self.best_path)
        except OSError as error:
            raise StateError(f"cannot read the checkpoint {path}: {error}") from error
        if copy_digests and (recorded_digests := self._read_provenance_digests()):
            names = recorded_digests.keys() & {*digests, *copy_digests}
            digests |= {name: recorded_digests[name] for name in sorted(names)}
        elif any(copy_digests.get(name, digest) != digest for name, digest in digests.items()):
            raise StateError(
                f"{self.best_path} differs from {path}, and no digest shows which is intact; "
                "delete the damaged one"
            )
        return replace(checkpoint, file_digests=drop_linked_files(path, digests or copy_digests))

    def _read_provenance_digests(self) -> dict[str, str]:
        with suppress(OSError, ValueError, msgspec.DecodeError):
            if path := find_provenance_path(self.best_path):
                return msgspec.json.decode(path.read_bytes(), type=Provenance).files
        return {}

    def _list_unknown_paths(self) -> list[Path]:
        """Return what an agent cannot have written before the commit of its first checkpoint."""
        health_path = self.path / "health.json"
        paths = {*self._checkpoints_path.glob("[!.]*"), self.best_path, health_path}
        paths |= {self.path / "report.json", self._copy_path, self._deleted_path}
        with suppress(OSError, msgspec.DecodeError):
            msgspec.json.decode(health_path.read_bytes(), type=Health)
            paths.remove(health_path)
        if health_path not in paths or 0 in self._list_owned_numbers():
            paths.discard(self.get_checkpoint_path(0))
        with suppress(OSError):
            if not any(health_path.read_bytes()):  # A power cut can lose the unsynced content.
                paths.discard(health_path)
        return sorted(filter(os.path.lexists, paths))

    def _decode_state(self, path: Path) -> AgentState:
        try:
            version = msgspec.json.decode(path.read_bytes(), type=_FormatVersion).format_version
            if version > FORMAT_VERSION:
                raise StateError(f"{path} has format {version}, which needs a newer release")
            return msgspec.json.decode(path.read_bytes(), type=AgentState)
        except (msgspec.DecodeError, OSError) as error:
            raise StateError(
                f"cannot read {path} ({error}); restore it, or move the directory aside to start "
                "again from the initial model"
            ) from error

    def write_state(self, state: AgentState) -> None:
        self._write_json("state.json", state)

    def write_health(self, health: Health) -> None:
        """After a failure, delete the outdated file. On a full disk, that may free a block."""
        try:
            self._write_json("health.json", health, should_sync=False)
        except OSError:
            (self.path / "health.json").unlink(missing_ok=True)
            self._write_json("health.json", health, should_sync=False)

    def get_checkpoint_path(self, number: int) -> Path:
        return self._checkpoints_path / str(number)

    def find_unused_number(self, lineage: Lineage) -> int:
        """Return the next checkpoint's number. It skips the names of other programs' files."""
        self._mark_checkpoints(lineage)
        number, owned_numbers = lineage.next_number, self._list_owned_numbers()
        while number not in owned_numbers and os.path.lexists(self.get_checkpoint_path(number)):
            number += 1
        return number

    def write_checkpoint(self, number: int, save: Callable[[Path], None]) -> dict[str, str]:
        """Replace what an interrupted attempt left under this result of `find_unused_number`.

        Return the digests of the files.
        """
        path = self.get_checkpoint_path(number)
        create_directory(self._markers_path)
        (self._markers_path / str(number)).touch()
        sync_directory(self._markers_path)
        delete_tree(path)
        try:
            path.mkdir()
            save(path)
            sync_tree(path)
            return drop_linked_files(path, compute_file_digests(path))
        except BaseException:
            self._delete_checkpoint(number)
            raise

    def recover_checkpoint(self, number: int) -> bool:
        """Return whether the checkpoint exists. A missing one is copied from `best` if possible."""
        path = self.get_checkpoint_path(number)
        if not path.exists() and self._read_best_number() == number:
            self.restore_checkpoint(number)
        return path.exists()

    def restore_checkpoint(self, number: int) -> None:
        """Replace the checkpoint with its copy in `best`."""
        with self._copy_tree(self.best_path) as copy_path:
            (copy_path / NUMBER_FILE_NAME).unlink()
            if provenance_path := find_provenance_path(copy_path):
                provenance_path.unlink()
            sync_tree(copy_path)
            self._delete_atomically(self.get_checkpoint_path(number))
            copy_path.rename(self.get_checkpoint_path(number))

    def find_intact_copy(self, checkpoint: Checkpoint) -> Path:
        """Return the checkpoint's path, or else its copy `best`.

        Raises DamagedCheckpointError if each is damaged, and CheckpointReadError if one may not be.
        """
        paths, errors = [self.get_checkpoint_path(checkpoint.number)], list[StateError]()
        try:
            paths += [self.best_path] * (self._read_best_number() == checkpoint.number)
        except OSError as error:
            errors.append(CheckpointReadError(f"cannot read {self.best_path}: {error}"))
        for path in paths:
            try:
                if (name := find_damaged_file(path, checkpoint.file_digests)) is None:
                    return path
                errors.append(DamagedCheckpointError(path / name))
            except OSError as error:
                errors.insert(0, CheckpointReadError(f"cannot read {path}: {error}"))
        raise errors[0]

    def is_best_damaged(self, checkpoint: Checkpoint) -> bool:
        """Whether `best` was copied from the checkpoint, and has a changed or unreadable file."""
        if self._read_best_number() != checkpoint.number:
            return False
        try:
            return find_damaged_file(self.best_path, checkpoint.file_digests) is not None
        except OSError:
            return True

    def delete_descendants(self, lineage: Lineage, last_number: int) -> None:
        """Delete the checkpoints after `last_number`, also in `best`. It needs no disk space."""
        if (self._read_best_number() or 0) > last_number:
            (self.path / "report.json").unlink(missing_ok=True)
            self._delete_atomically(self.best_path)
        numbers = self._list_owned_numbers() | self._list_implied_numbers(lineage)
        for number in sorted((each for each in numbers if each > last_number), reverse=True):
            self._delete_checkpoint(number)

    def update_derived_files(self, lineage: Lineage) -> None:
        """Make `best`, the report and the set of checkpoints agree with the committed lineage."""
        self.delete_descendants(lineage, lineage.latest.number)
        self._mark_checkpoints(lineage)
        for number in self._list_owned_numbers() - {each.number for each in lineage.checkpoints}:
            self._delete_checkpoint(number)
        for directory in (self.path, self._checkpoints_path):
            delete_tree(directory / self._deleted_path.name)
        delete_tree(self._copy_path)
        delete_old_temporary_files(self.path)
        try:
            self._update_best(lineage)
        finally:
            self._write_json("report.json", self.build_report(lineage))

    def build_report(self, lineage: Lineage) -> dict[str, object]:
        initial = lineage.checkpoints[0]
        has_best = self._read_best_number() == lineage.best.number
        return {
            "initial_score": initial.score,
            "latest_score": lineage.latest.score,
            "best_score": lineage.best.score,
            "gain": lineage.best.score - initial.score,
            "best_checkpoint": lineage.best.number,
            "best_directory": str(self.best_path) if has_best else None,
            "checkpoints": [
                {
                    "number": each.number,
                    "score": each.score,
                    "versions": lineage.versions[: each.version_count],
                }
                for each in lineage.checkpoints
            ],
        }

    def _update_best(self, lineage: Lineage) -> None:
        if (previous_number := self._read_best_number()) == lineage.best.number:
            if find_provenance_path(self.best_path) is None:
                self._write_provenance(self.best_path, lineage)
            return
        if previous_number is None and os.path.lexists(self.best_path):
            raise StateError(
                f"{self.best_path} lacks {NUMBER_FILE_NAME}, so it is not the agent's; move it"
            )
        self.replace_best(lineage)

    def replace_best(self, lineage: Lineage) -> None:
        """`best` is whole or, between two renames, absent. Raises DamagedCheckpointError."""
        number = lineage.best.number
        delete_tree(self._deleted_path)
        with self._copy_tree(path := self.get_checkpoint_path(number)) as copy_path:
            if name := find_damaged_file(copy_path, lineage.best.file_digests):
                raise DamagedCheckpointError(path / name)
            (copy_path / NUMBER_FILE_NAME).write_text(f"{number} {number}")
            self._write_provenance(copy_path, lineage)
            sync_tree(copy_path)
            if self._read_best_number() is not None:
                self.best_path.rename(self._deleted_path)
            copy_path.rename(self.best_path)
        delete_tree(self._deleted_path)

    def delete_provenance(self) -> None:
        """The next `update_derived_files` writes it again."""
        if self._read_best_number() is not None and (path := find_provenance_path(self.best_path)):
            path.unlink()

    def _write_provenance(self, directory: Path, lineage: Lineage) -> None:
        """`directory` is a copy of the best checkpoint."""
        best, records = lineage.best, self.teacher_records
        versions = lineage.versions[: best.version_count]
        provenance = Provenance(
            petrel_provenance_version=1,
            checkpoint=best.number,
            score=best.score,
            model=best.model_description,
            files=compute_file_digests(directory) | best.file_digests,
            origin=records.read_origin(),
            teachers=[records.find_teacher(each) or TeacherRecord(each) for each in versions],
        )
        paths = (directory / name for name in FILE_NAMES if not os.path.lexists(directory / name))
        if path := find_provenance_path(directory) or next(paths, None):
            self._write_json(path, provenance)

    def _read_best_number(self) -> int | None:
        try:
            [number] = set((self.best_path / NUMBER_FILE_NAME).read_text().split())
            return int(number)
        except (FileNotFoundError, NotADirectoryError):
            return None
        except ValueError:
            return self._recover_best_number()

    def _recover_best_number(self) -> int:
        """The state is written before `best` and the report after it, so together they name it.

        Otherwise it may hold a retracted model, and counts as later than every checkpoint.
        """
        with suppress(OSError, StateError, ValueError, msgspec.DecodeError):
            number = self._decode_state(self.path / "state.json").lineage.best.number
            content = (self.path / "report.json").read_bytes()
            report = msgspec.json.decode(content, type=_ReportedBest)
            if report.best_checkpoint == number and report.best_directory is not None:
                return number
        return sys.maxsize

    @contextmanager
    def _copy_tree(self, source: Path) -> Iterator[Path]:
        """Yield a writable copy, which is deleted unless the block renames it."""
        delete_tree(self._copy_path)
        try:
            copy_tree(source, self._copy_path)
            make_writable(self._copy_path)
            yield self._copy_path
        finally:
            delete_tree(self._copy_path)

    def _list_owned_numbers(self) -> set[int]:
        return {int(path.name) for path in self._markers_path.glob("*") if path.name.isdecimal()}

    def _list_implied_numbers(self, lineage: Lineage) -> set[int]:
        """Releases before 0.4.0 wrote no markers, and used every number up to the next one."""
        if self._markers_path.exists():
            return {each.number for each in lineage.checkpoints}
        numbers = range(lineage.next_number + 1)
        return {number for number in numbers if self.get_checkpoint_path(number).exists()}

    def _mark_checkpoints(self, lineage: Lineage) -> None:
        numbers = self._list_implied_numbers(lineage) - self._list_owned_numbers()
        create_directory(self._markers_path)
        for number in numbers:
            (self._markers_path / str(number)).touch()

    def _delete_checkpoint(self, number: int) -> None:
        self._delete_atomically(self.get_checkpoint_path(number))
        (self._markers_path / str(number)).unlink(missing_ok=True)

    def _delete_atomically(self, path: Path) -> None:
        """A kill must not leave a part of a model under its name."""
        deleted_path = path.with_name(self._deleted_path.name)
        delete_tree(deleted_path)
        with suppress(FileNotFoundError):
            path.rename(deleted_path)
        delete_tree(deleted_path)

    def _write_json(self, name: str | Path, document: object, should_sync: bool = True) -> None:
        with replace_atomically(self.path / name, should_sync=should_sync) as file:
            file.write(msgspec.json.format(msgspec.json.encode(document)) + b"\n")


@contextmanager
def _detach_in_children(descriptor: int) -> Iterator[None]:
    """Keep forked children from sharing a lock, since a pool's workers can outlive the agent."""
    descriptors = [descriptor]

    def detach_descriptor() -> None:
        # Closing it would let the child's file object close a reused number later.
        while descriptors:
            with open_descriptor(os.devnull, os.O_WRONLY) as null_descriptor:
                os.dup2(null_descriptor, descriptors.pop(), inheritable=False)

    if sys.platform != "win32":
        os.register_at_fork(after_in_child=detach_descriptor)
    try:
        yield
    finally:
        descriptors.clear()
