"""What the status of one task says about the others, and the --task of its remedies."""

from collections.abc import Iterator
from datetime import datetime
from itertools import compress
from operator import not_

from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.cluster.task_views import is_task_closed, list_task_snapshots
from petrel.metadata.recovery.lost_changes import is_recovery_unconfirmed
from petrel.metadata.rounds.queries import get_newest_round, has_upload_activity, list_backlog
from petrel.metadata.teachers.collusion_scans import find_scan_failure
from petrel.metadata.teachers.history import list_alerts
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.protocol.operator.problems import ClusterProblem, Severity
from petrel.protocol.operator.status import ClusterStatus
from petrel.protocol.tasks import add_task_option
from petrel.protocol.wording import format_names
from petrel.server.http.operator.problems.rounds import MAX_PUBLICATION_DELAY


def find_task_problems(status: ClusterStatus) -> Iterator[ClusterProblem]:
    for task in status.tasks:
        if task.needs_recovery and task.name != status.task:
            yield ClusterProblem(
                f"task_recovery_{task.name}",
                "critical",
                f"The task {task.name} has stopped after a restore or a rollback",
                [],
                "Each task is recovered separately. Its status has the steps.",
                [f"petrel status --task {task.name}"],
            )
        elif not (task.has_newest_keys or task.needs_recovery):
            yield ClusterProblem(
                f"task_keys_{task.name}",
                "warning",
                f"The task {task.name} still uses retired keys",
                ["A rotation of the keys was interrupted, or omitted the task."],
                "Repeat the rotation.",
                ["petrel cluster rotate-keys CLUSTER_DIRECTORY"],
            )


def find_other_task_problems(snapshot: Snapshot, now: datetime) -> Iterator[ClusterProblem]:
    """Name each other task whose own status needs attention, as far as etcd shows that."""
    for view in list_task_snapshots(snapshot):
        if view.task == snapshot.task:
            continue
        if causes := list(_list_causes(view, now)):
            yield ClusterProblem(
                f"task_problems_{view.task}",
                causes[0][0],
                f"The task {view.task} needs attention",
                [detail for _, detail in causes],
                "Its status has the details and the remedies.",
                [f"petrel status --task {view.task}"],
            )


def _list_causes(snapshot: Snapshot, now: datetime) -> Iterator[tuple[Severity, str]]:
    """The most severe come first. `find_task_problems` covers a task that awaits its recovery."""
    is_closed = is_task_closed(snapshot)
    if not is_closed and (alerts := list_alerts(snapshot)):
        version = min(alert.version for alert in alerts)
        yield "critical", f"Its teacher may be wrong since version {version}."
    if snapshot.get(records.UNCONFIRMED_FORK):
        yield "critical", "It may have lost versions."
    round_, backlog = get_newest_round(snapshot), list_backlog(snapshot)
    if is_recovery_unconfirmed(snapshot) or (is_closed and not backlog):
        return
    if snapshot.get(records.PAUSE):
        yield "warning", "Its rounds are paused."
    elif backlog and now - (backlog[0].closed_at or now) > MAX_PUBLICATION_DELAY:
        yield "critical", f"Its round {backlog[0].number} is not published."
    elif now - round_.deadline > MAX_PUBLICATION_DELAY and has_upload_activity(snapshot):
        yield "warning", f"Its round {round_.number} is overdue."
    if find_scan_failure(snapshot):
        yield "warning", "Its collusion scan keeps failing."
    if (latest := get_latest_teacher(snapshot)) and (
        withheld := list(compress(latest.manifest.findings, map(not_, latest.manifest.coverage)))
    ):
        yield "notice", f"Its latest version withholds {format_names(withheld)}."


def qualify_commands(problem: ClusterProblem, task: str) -> ClusterProblem:
    """Without --task, a remedy would change the default task."""
    return replace(
        problem,
        details=[add_task_option(detail, task) for detail in problem.details],
        remedy=add_task_option(problem.remedy, task),
        commands=[add_task_option(command, task) for command in problem.commands],
    )
