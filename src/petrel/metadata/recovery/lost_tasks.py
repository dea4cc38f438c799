"""The privacy loss of tasks that a restore or a rollback has lost as a whole."""

from collections.abc import Mapping
from datetime import datetime

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.recovery.privacy_spending import bound_spending
from petrel.protocol.recovery.privacy_events import CLASS_COUNT_SETTING, PrivacyEvent


def charge_lost_tasks(
    transaction: Transaction,
    events_by_task: Mapping[str, list[PrivacyEvent]],
    start: datetime,
    end: datetime,
    round_count: int | None = None,
) -> None:
    """Record the loss of each task that the cluster lacks, unless a recovery has. Idempotent.

    Such a task ran for `round_count` rounds, or else from its addition or `start` until `end`.
    """
    for task, events in events_by_task.items():
        if transaction.get(records.TASKS, task) or transaction.get(records.LOST_TASKS, task):
            continue
        bound = bound_spending(Snapshot(), None, events)
        class_count = max([1, *(event.settings.get(CLASS_COUNT_SETTING, 1) for event in events)])
        first_time = min([start, *filter(None, (event.task_added_at for event in events))])
        rho = class_count * bound.estimate_rho(round_count or bound.count_rounds(first_time, end))
        transaction.put(records.LOST_TASKS, task, float(rho))
