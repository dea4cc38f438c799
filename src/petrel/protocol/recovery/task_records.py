"""The cluster directory's records of further tasks, which outlive a restore or a rollback."""

from collections.abc import Collection
from pathlib import Path

from petrel.files.atomic_writes import replace_private_file
from petrel.files.directories import create_directory
from petrel.protocol.credentials import CredentialsError
from petrel.protocol.recovery.privacy_events import PrivacyEvent, read_privacy_events
from petrel.protocol.tasks import TASK_NAME_PATTERN, TASKS_DIRECTORY, get_task_directory

CLOSURE_FILE = "closed"


def record_task_closure(cluster_path: Path, task: str) -> None:
    """Raises CredentialsError."""
    directory = get_task_directory(cluster_path, task)
    try:
        create_directory(directory)
        replace_private_file(directory / CLOSURE_FILE, b"")
    except OSError as error:
        raise CredentialsError(f"cannot write {directory}: {error}; repeat the command") from error


def has_task_closure(cluster_path: Path, task: str) -> bool:
    return (get_task_directory(cluster_path, task) / CLOSURE_FILE).exists()


def read_lost_tasks(
    cluster_path: Path, known_tasks: Collection[str]
) -> dict[str, list[PrivacyEvent]]:
    """Return the events of each recorded task that is not in `known_tasks`."""
    return {
        path.name: read_privacy_events(path)
        for path in sorted((cluster_path / TASKS_DIRECTORY).glob("*/"))
        if TASK_NAME_PATTERN.fullmatch(path.name) and path.name not in known_tasks
    }
