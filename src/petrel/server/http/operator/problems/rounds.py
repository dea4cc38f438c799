"""The problems that stop rounds from closing or from being published."""

from collections.abc import Iterator
from datetime import datetime, timedelta

from petrel.metadata.recovery.lost_changes import CONFIRMATION_REQUEST
from petrel.protocol.operator.problems import ClusterProblem
from petrel.protocol.operator.rounds import Pause, ResumeBlocker, RoundReport
from petrel.protocol.operator.status import ClusterStatus
from petrel.protocol.recovery.forks import Fork
from petrel.protocol.wording import format_count, format_duration

MAX_PUBLICATION_DELAY = timedelta(minutes=2)


def find_round_problems(
    status: ClusterStatus, oldest_close_time: datetime | None
) -> Iterator[ClusterProblem]:
    """A fork or a pause explains a delay, which is then no problem of its own."""
    now = status.server_time
    if status.fork:
        yield _describe_fork(status.fork)
    elif status.unconfirmed_fork:
        yield _describe_unconfirmed_fork(status.unconfirmed_fork)
    if status.pause:
        yield _describe_pause(status.pause, status.resume_blockers, now)
        return
    if not status.fork and oldest_close_time and now - oldest_close_time > MAX_PUBLICATION_DELAY:
        yield _describe_late_publication(status.unpublished_rounds[0], now - oldest_close_time)
    if status.round.state == "open" and status.round.remedy:
        yield _describe_stalled_round(status.round, status.round.remedy, now)


def _describe_fork(fork: Fork) -> ClusterProblem:
    details = [
        f"{fork.describe_evidence()}, as after a restore from old copies. Revoked tokens may work "
        "again."
    ]
    if fork.lost_key:
        details.append("Uploads are refused, because the keys in use were retired.")
    if fork.endpoints_version:
        details.append("Sites are refused, because newer nodes may still have the current data.")
    return ClusterProblem(
        "fork",
        "critical",
        f"Publication has stopped: the cluster lost {'versions' if fork.manifest else 'records'}",
        details,
        "Return to the newer data directories if they exist. Otherwise follow docs/incidents.md.",
        ["petrel teacher acknowledge-fork --dry-run"],
    )


def _describe_unconfirmed_fork(fork: Fork) -> ClusterProblem:
    return ClusterProblem(
        "unconfirmed_fork",
        "critical",
        "The cluster may have lost versions",
        [
            f"{fork.describe_evidence()}. A retired key signed it, so it may be forged.",
            "Publication continues with higher version numbers.",
        ],
        "Acknowledge the fork if the data directories were restored from copies. Otherwise the "
        "retired key has leaked: revoke that reporter, and run `petrel teacher dismiss-fork`.",
        ["petrel teacher acknowledge-fork --dry-run"],
    )


def _describe_pause(pause: Pause, blockers: list[ResumeBlocker], now: datetime) -> ClusterProblem:
    """The remedy has no site's name, because the dashboard reads its backticks as markup."""
    reason = f": {pause.reason}" if pause.reason else "."
    remedies = ["First remove each cause with its command, or accept it."] if blockers else []
    command = "petrel round resume"
    if pause.needs_confirmation:
        remedies, command = [*remedies, CONFIRMATION_REQUEST], f"{command} --confirm-repeated"
    return ClusterProblem(
        "pause",
        "warning",
        "Rounds are paused",
        [
            f"Paused by {pause.actor} {format_duration(now - pause.paused_at)} ago{reason}",
            "Uploads are saved, but no round closes or is published.",
            *(f"{each.detail}; {each.format_override()} accepts that." for each in blockers),
        ],
        " ".join(remedies) or "End the pause once its cause is resolved.",
        [*dict.fromkeys(blocker.command for blocker in blockers), command],
    )


def _describe_late_publication(round_number: int, delay: timedelta) -> ClusterProblem:
    return ClusterProblem(
        "late_publication",
        "critical",
        f"Round {round_number} is not published",
        [f"It closed {format_duration(delay)} ago, and sites are waiting for its teacher."],
        "Start every missing node, or else read the nodes' logs. Abandon the round only if its "
        "uploads are lost.",
        ["journalctl --unit petrel --output cat"],
    )


def _describe_stalled_round(report: RoundReport, remedy: str, now: datetime) -> ClusterProblem:
    is_overdue = now > report.deadline
    state = f"is {format_duration(now - report.deadline)} overdue" if is_overdue else "cannot close"
    screening = ", and fewer have passed screening" if report.awaits_screening else ""
    uploads = format_count(report.upload_count, "upload")
    if report.suspended_upload_count:
        uploads += f", of which {report.suspended_upload_count} from suspended sites do not count"
    return ClusterProblem(
        "stalled_round",
        "warning",
        f"Round {report.round} {state}",
        [f"It has {uploads}; it needs {report.min_uploads}{screening}."],
        remedy,
        [f"petrel round show {report.round}"],
    )
