"""When a restart of all nodes disturbs no site, and its audit record."""

from datetime import datetime

from petrel.etcd.transaction import Snapshot, Transaction
from petrel.metadata import records
from petrel.metadata.access.audit_log import record_action
from petrel.metadata.cluster.task_views import list_task_snapshots
from petrel.metadata.rounds.queries import get_newest_round, has_live_attempts, list_backlog
from petrel.metadata.teachers.publication import get_latest_teacher


def describe_activity(snapshot: Snapshot, requested_at: datetime) -> str | None:
    """Return what a restart should wait for, if anything.

    Uploads that never pause, and a backlog that never empties, delay it only until the first
    publication after `requested_at`.
    """
    for view in list_task_snapshots(snapshot):
        number, latest = get_newest_round(view).number, get_latest_teacher(view)
        published_at = latest.manifest.published_at if latest else requested_at
        has_published = published_at > requested_at
        is_stopped = view.get(records.PAUSE) is not None or view.get(records.FORK) is not None
        if (backlog := list_backlog(view)) and not is_stopped:
            closed_at = backlog[0].closed_at
            if not (has_published and closed_at and closed_at <= published_at):
                return f"round {backlog[0].number} of the task {view.task} awaits publication"
        if has_live_attempts(view, number) and not has_published:
            return f"sites are uploading to round {number} of the task {view.task}"
    return None


def record_restart(transaction: Transaction, release: str, actor: str, now: datetime) -> None:
    record_action(transaction, now, actor, "cluster.restart", release=release)
