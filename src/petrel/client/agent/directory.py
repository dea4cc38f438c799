"""The agent's directory. Nothing in it leaves the site.

    state.json          the lineage and the round in progress
    checkpoints/<N>/    what the learner saved
    best/               a copy of the checkpoint with the highest score
    report.json         each checkpoint's score and versions, and the gain
    health.json         what the agent is doing, and what needs attention

Invariant: replacing `state.json` commits a change. A checkpoint is synced before the state names
it, and all else is derived from the state, so a kill at any point loses only unfinished work.
"""

import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import datetime
from pathlib import Path

import msgspec
from msgspec import Struct

from petrel.client.agent.lineage import Lineage
from petrel.client.errors import StateError
from petrel.files.atomic_writes import TEMPORARY_SUFFIX, replace_atomically
from petrel.files.directories import create_directory, open_descriptor, sync_directory
from petrel.files.locks import LockTimeoutError, lock_file

FORMAT_VERSION = 1
LOCK_TIMEOUT_SECONDS = 10
"""The data loader processes of a killed agent hold its lock for a few seconds."""
NUMBER_FILE_NAME = ".petrel-checkpoint"


class AgentState(Struct, frozen=True):
    """`round` is set before an upload to it is sent, and reset once its teacher is used."""

    format_version: int = FORMAT_VERSION
    cluster_id: str | None = None
    site: str | None = None
    lineage: Lineage = Lineage()
    round: int | None = None
    last_round: int | None = None
    last_round_at: datetime | None = None


class Health(Struct, frozen=True):
    """`last_round` is the last one that the site both voted in and learnt from."""

    is_healthy: bool
    activity: str
    updated_at: datetime
    last_round: int | None
    last_round_at: datetime | None
    error: str | None
    warnings: list[str]


class _FormatVersion(Struct):
    format_version: int


class AgentDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.best_path = self.path / "best"
        self._checkpoints_path = self.path / "checkpoints"

    @contextmanager
    def lock_agent(self) -> Iterator[None]:
        """Raises StateError if another agent uses the directory, or it is not writable."""
        with ExitStack() as stack:
            try:
                create_directory(self._checkpoints_path)
                lock = lock_file(self.path / ".lock", timeout_seconds=LOCK_TIMEOUT_SECONDS)
                stack.enter_context(lock)
            except (LockTimeoutError, OSError) as error:
                raise StateError(f"cannot use the agent's directory: {error}") from error
            yield

    def read_state(self) -> AgentState:
        path = self.path / "state.json"
        if not path.exists():
            return AgentState()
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
        self._write_json("health.json", health, should_sync=False)

    def get_checkpoint_path(self, number: int) -> Path:
        return self._checkpoints_path / str(number)

    def write_checkpoint(self, number: int, save: Callable[[Path], None]) -> None:
        """Replace what an interrupted attempt left under this number, which no state names."""
        path = self.get_checkpoint_path(number)
        _delete_tree(path)
        path.mkdir()
        save(path)
        _sync_tree(path)

    def update_derived_files(self, lineage: Lineage) -> None:
        """Make `best`, the report and the set of checkpoints agree with the committed lineage."""
        self._update_best(lineage.best.number)
        kept_paths = {self.get_checkpoint_path(each.number) for each in lineage.checkpoints}
        for path in set(self._checkpoints_path.glob("[0-9]*")) - kept_paths:
            _delete_tree(path)
        for path in self.path.glob(f".*{TEMPORARY_SUFFIX}"):
            path.unlink()
        self._write_json("report.json", self.build_report(lineage))

    def build_report(self, lineage: Lineage) -> dict[str, object]:
        initial = lineage.checkpoints[0]
        return {
            "initial_score": initial.score,
            "latest_score": lineage.latest.score,
            "best_score": lineage.best.score,
            "gain": lineage.best.score - initial.score,
            "best_checkpoint": lineage.best.number,
            "best_directory": str(self.best_path),
            "checkpoints": [
                {
                    "number": each.number,
                    "score": each.score,
                    "versions": lineage.versions[: each.version_count],
                }
                for each in lineage.checkpoints
            ],
        }

    def _update_best(self, number: int) -> None:
        """`best` is whole or, between two renames, absent."""
        new_path, old_path = self.path / ".best-new", self.path / ".best-old"
        _delete_tree(new_path)
        _delete_tree(old_path)
        number_path = self.best_path / NUMBER_FILE_NAME
        if number_path.exists() and number_path.read_text() == str(number):
            return
        shutil.copytree(self.get_checkpoint_path(number), new_path)
        (new_path / NUMBER_FILE_NAME).write_text(str(number))
        _sync_tree(new_path)
        if self.best_path.exists():
            self.best_path.rename(old_path)
        new_path.rename(self.best_path)
        _delete_tree(old_path)

    def _write_json(self, name: str, document: object, should_sync: bool = True) -> None:
        with replace_atomically(self.path / name, should_sync=should_sync) as file:
            file.write(msgspec.json.format(msgspec.json.encode(document)) + b"\n")


def _delete_tree(path: Path) -> None:
    if path.exists():
        shutil.rmtree(path)


def _sync_tree(root: Path) -> None:
    for path in [*root.rglob("*"), root, root.parent]:
        if path.is_dir():
            sync_directory(path)
        else:
            with open_descriptor(path, os.O_RDWR) as descriptor:
                os.fsync(descriptor)
