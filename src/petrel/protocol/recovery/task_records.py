"""The cluster directory's records of further tasks, which outlive a restore or a rollback."""

from collections.abc import Collection
from pathlib import Path

from petrel.files.atomic_writes import replace_private_file
from petrel.files.directories import create_directory
from petrel.protocol.credentials import CredentialsError
from petrel.protocol.recovery.privacy_events import PrivacyEvent, read_privacy_events
from petrel.protocol.tasks import TASK_NAME_PATTERN, TASKS_DIRECTORY, get_task_directory

CLOSURE_FILE = "closed"


def record_task_closure(cluster_path: Path, task: str, last_version: int) -> None:
    """Raises CredentialsError."""
    directory = get_task_directory(cluster_path, task)
    try:
        create_directory(directory)
        replace_private_file(directory / CLOSURE_FILE, b"%d\n" % last_version)
    except OSError as error:
        raise CredentialsError(f"cannot write {directory}: {error}; repeat the command") from error


def read_task_closure(cluster_path: Path, task: str) -> int | None:
    """Return the `last_version` of the task, or None if it is open. Raises CredentialsError."""
    path = get_task_directory(cluster_path, task) / CLOSURE_FILE
    try:
        return int(path.read_bytes())
    except FileNotFoundError:
        return None
    except (OSError, ValueError) as error:
        raise CredentialsError(f"cannot read the version number in {path}: {error}") from error


def read_lost_tasks(
    cluster_path: Path, known_tasks: Collection[str]
) -> dict[str, list[PrivacyEvent]]:
    """Return the events of each recorded task that is not in `known_tasks`."""
    return {
        path.name: read_privacy_events(path)
        for path in sorted((cluster_path / TASKS_DIRECTORY).glob("*/"))
        if TASK_NAME_PATTERN.fullmatch(path.name) and path.name not in known_tasks
    }
