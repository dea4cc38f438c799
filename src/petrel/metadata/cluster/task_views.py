"""The views by which a decision or a service reads every task."""

from collections.abc import Sequence

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.rounds.queries import get_newest_round
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.protocol.tasks import DEFAULT_TASK


def list_task_names(snapshot: Snapshot) -> Sequence[str]:
    """The default task comes first."""
    return [DEFAULT_TASK, *sorted(snapshot.get_all(records.TASKS))]


def list_task_snapshots(snapshot: Snapshot) -> list[Snapshot]:
    return list(map(snapshot.select_task, list_task_names(snapshot)))


def list_task_transactions(transaction: Transaction) -> list[Transaction]:
    """Return a view of each task, and conflict with the addition of another."""
    transaction.require_unchanged(records.TASK_COUNT)
    return list(map(transaction.select_task, list_task_names(transaction.snapshot)))


def is_task_closed(snapshot: Snapshot) -> bool:
    task = snapshot.get(records.TASKS, snapshot.task)
    return task is not None and task.closed_at is not None


def require_open_task(snapshot: Snapshot) -> None:
    """A task closes together with its open round, so a condition on that round covers this."""
    if is_task_closed(snapshot):
        raise ApiError(ErrorCode.FORBIDDEN, f"the task {snapshot.task} is closed")


def sum_round_numbers(snapshot: Snapshot) -> int:
    """Return a number that grows whenever a round of any task opens."""
    return sum(get_newest_round(view).number for view in list_task_snapshots(snapshot))
