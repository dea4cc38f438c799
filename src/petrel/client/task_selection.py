"""The task to which a client's calls apply."""

import os

from petrel.protocol.tasks import DEFAULT_TASK, check_task_name

TASK_VARIABLE = "PETREL_TASK"


def select_task(task: str | None) -> str:
    """Raises InvalidInputError."""
    return check_task_name(os.environ.get(TASK_VARIABLE) or DEFAULT_TASK if task is None else task)
