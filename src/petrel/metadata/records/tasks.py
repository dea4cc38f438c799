"""The records of the tasks other than the default one."""

from datetime import datetime

from msgspec import Struct

from petrel.etcd.transaction import Table
from petrel.protocol.operator.tasks import FirstProxySet


class Task(Struct, frozen=True):
    """It is never deleted, and a closed task never opens again."""

    first_proxy_set: FirstProxySet
    closed_at: datetime | None = None
    last_version: int = 0
    """No round of the closed task has a higher version, in any history. 0.5.0 did not record it."""


TASKS = Table("task-list", Task, "cluster")
"""By name. node.toml describes the default task."""
TASK_COUNT = Table("task-count", int, "cluster")
"""The size of TASKS, so that one key condition conflicts with the addition of a task."""
