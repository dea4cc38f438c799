"""The names of tasks. A task has its own proxy sets, settings, enrolments, rounds and versions."""

import re
from pathlib import Path
from typing import NamedTuple

from petrel.protocol.errors import InvalidInputError

DEFAULT_TASK = "default"
"""Every cluster has it. Its keys, paths and signed documents do not contain its name."""
# A name is part of etcd keys, URLs and file names, also on case-insensitive file systems.
TASK_NAME_PATTERN = re.compile(r"[a-z][a-z0-9-]{0,39}")
MAX_TASK_COUNT = 32
"""With the default task and the closed ones. Some transactions write to every task."""
MAX_REVOKED_ENROLMENT_COUNT = 800
"""The sites of one revocation times the tasks. etcd allows 1,024 writes in a transaction."""
TASK_ROUTE_PATTERN = re.compile(r"^/v1/tasks/([^/]+)/")
TASKS_DIRECTORY = "tasks"
COMMAND_PATTERN = re.compile(r"(`|^ *)petrel (?![^`\n]*--task )", re.MULTILINE)
CLUSTER_ROUTES = (
    "/v1/admin/nodes",
    "/v1/admin/operators",
    "/v1/admin/revoked-tokens",
    "/v1/admin/tasks",
    "/v1/backup",
    "/v1/endpoints",
    "/v1/operator-recovery",
    "/v1/tasks",
)
"""The prefixes of the paths under /v1/ that no task has a copy of."""


class RoundKey(NamedTuple):
    """Identifies a round wherever several tasks share a store, a cache or a message."""

    task: str
    round_number: int


def check_task_name(name: str) -> str:
    """Return `name`; raise InvalidInputError."""
    if not TASK_NAME_PATTERN.fullmatch(name):
        raise InvalidInputError(
            f"the task name {name[:60]!r} must have 1 to 40 lower-case letters, digits and "
            "hyphens, and start with a letter",
        )
    return name


def get_task_route(task: str, path: str) -> str:
    """Return the path of `task` that corresponds to the default task's `path`."""
    if task == DEFAULT_TASK or not path.startswith("/v1/") or path.startswith(CLUSTER_ROUTES):
        return path
    return f"/v1/tasks/{task}/{path.removeprefix('/v1/')}"


def split_task_route(path: str) -> tuple[str, str]:
    """The inverse of `get_task_route`."""
    match = TASK_ROUTE_PATTERN.match(path)
    return (match[1], f"/v1/{path[match.end() :]}") if match else (DEFAULT_TASK, path)


def get_task_directory(directory: Path, task: str) -> Path:
    """Return where `task` has the files that the default task has in `directory`."""
    return directory if task == DEFAULT_TASK else directory / TASKS_DIRECTORY / task


def add_task_option(text: str, task: str) -> str:
    """Make each command of a message, in backquotes or on its own line, apply to `task`."""
    return COMMAND_PATTERN.sub(rf"\1petrel{format_task_option(task)} ", text)


def format_task_option(task: str) -> str:
    """Return what a command in a message needs in order to apply to `task`."""
    return "" if task == DEFAULT_TASK else f" --task {task}"
