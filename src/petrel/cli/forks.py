"""`petrel teacher acknowledge-fork` and `petrel teacher dismiss-fork`."""

from pathlib import Path

import click

from petrel.cli.operator_support import (
    ROUND_NUMBER,
    Output,
    format_time,
    needs_confirmation,
    pass_operator_client,
    yes_option,
)
from petrel.cli.round import format_pause
from petrel.client.errors import ProblemError, TransportError
from petrel.client.network.endpoint_list import ROLLBACK_REVIEW_SECONDS
from petrel.client.operator import OperatorClient
from petrel.protocol.errors import ErrorCode
from petrel.protocol.operator.cluster_key import KEY_FILE
from petrel.protocol.recovery.forks import ForkAssumptions, ForkReport
from petrel.protocol.recovery.privacy_events import read_privacy_events
from petrel.protocol.tasks import get_task_directory
from petrel.provisioning import key_files, recoveries
from petrel.provisioning.directory_lock import lock_cluster_directory


@click.command("acknowledge-fork")
@click.option(
    "--last-lost-version",
    type=ROUND_NUMBER,
    help="The last version of the lost history, for its privacy loss. Default: one more per "
    "period until detection.",
)
@click.option(
    "--last-common-version",
    type=click.IntRange(0, 2**31),
    help="The last version of both histories. Default: the last one before the site's, or "
    "else before the nodes started or before the longest interval without a version.",
)
@click.option(
    "--declare",
    "is_declared",
    is_flag=True,
    help="You know that the data directories are old copies; do not wait for evidence.",
)
@click.option("--dry-run", "is_dry_run", is_flag=True, help="Only show what was lost.")
@click.option(
    "--removed-endpoint",
    "removed_urls",
    metavar="URL",
    multiple=True,
    help="With --dry-run: send your token to this removed node, because a rollback has undone its "
    "removal and no current node answers. Can be repeated.",
)
@yes_option
@pass_operator_client
def acknowledge_fork(
    client: OperatorClient,
    last_lost_version: int | None,
    last_common_version: int | None,
    is_declared: bool,
    is_dry_run: bool,
    removed_urls: tuple[str, ...],
) -> Output:
    """Resume publication after the cluster has lost versions, receipts or keys.

    That happens when data directories are restored from copies. First repeat every revocation and
    token rotation since the copy: the old tokens may work again.
    """
    if is_declared and is_dry_run:
        raise click.UsageError("--declare stops publication, so it cannot be a dry run")
    if removed_urls and not is_dry_run:
        raise click.UsageError("--removed-endpoint needs --dry-run")
    if is_declared:
        client.declare_fork()
    if is_dry_run:
        _allow_stale_nodes(client, [url.rstrip("/") for url in removed_urls])
    cluster_path = _find_cluster_directory()
    if cluster_path is not None and not is_dry_run:
        click.get_current_context().with_resource(lock_cluster_directory(cluster_path))
        key_files.present_newest_key(cluster_path, client)
    task_path = get_task_directory(cluster_path, client.task) if cluster_path else None
    earlier_marks = recoveries.read_recoveries(task_path) if task_path else []
    # A rollback restarts every node, so what was published since is not in the lost history.
    started_at = min(node.started_at for node in client.get_status().nodes if node.started_at)
    events = read_privacy_events(task_path) if task_path else []
    assumptions = ForkAssumptions(
        last_lost_version, last_common_version, earlier_marks, events, started_at
    )
    if (report := client.assess_fork(assumptions)) is None:
        if (
            cluster_path
            and not is_dry_run
            and recoveries.finish_acknowledgement(cluster_path, client)
        ):
            return None, f"The fork was already acknowledged. Recorded that in {cluster_path}."
        return None, (
            "No site has presented a version or a receipt that the cluster lacks. If the data "
            "directories were restored from copies, add --declare."
        )
    if is_dry_run:
        return report, _describe_report(report)
    while True:
        description = _describe_report(report)
        if needs_confirmation():
            click.confirm(f"{description}\nHave you repeated those changes?", abort=True)
            description = ""
        try:
            lost = recoveries.acknowledge_fork(cluster_path, client, report, assumptions)
            break
        except ProblemError:
            # A site can present a later version meanwhile.
            newer_report = client.assess_fork(assumptions)
            if newer_report is None or newer_report.fork == report.fork:
                raise
            report = newer_report
    result = f"Acknowledged. Publication resumes after version {lost.last_version}."
    if pause := client.get_status().pause:
        result += f"\n{format_pause(pause)}"
    for task in client.list_tasks():
        if task.needs_recovery and task.name != client.task:
            result += f"\nThe task {task.name} still waits; see `petrel status --task {task.name}`."
    return lost, f"{description}\n{result}".strip()


@click.command("dismiss-fork")
@pass_operator_client
def dismiss_fork(client: OperatorClient) -> Output:
    """End the alert about a fork, if no data directory was restored from a copy.

    That is the case if a retired key has leaked and forged a manifest, or if an earlier release
    left a rotation unfinished. What a current key has signed cannot be dismissed, nor can a lost
    task that the witness has found.
    """
    client.dismiss_fork()
    return None, "Dismissed."


def _allow_stale_nodes(client: OperatorClient, removed_urls: list[str]) -> None:
    """Let the operator's next commands reach a cluster that has lost a change of its nodes.

    A cut-off branch looks the same, so this takes a command, and that no current node answers.
    So does a removed machine with a new owner, so only those of `removed_urls` get the token.
    """
    try:
        client.transport.send_request("GET", "/v1/admin/settings")
    except (ProblemError, TransportError) as error:
        if isinstance(error, ProblemError) and error.code is not ErrorCode.STALE_NODE:
            raise
        stale_urls = client.transport.stale_retired_urls
        trusted_urls = [url for url in stale_urls if url in removed_urls]
        if isinstance(error, TransportError) and not trusted_urls:
            if not stale_urls:
                raise
            options = " ".join(f"--removed-endpoint {url}" for url in stale_urls)
            raise click.ClickException(
                "Only removed nodes answer, and your token was not sent to them. If the current "
                "nodes are only down, start them. If the cluster was rolled back, and you still "
                f"control the removed machines, add {options}"
            ) from error
        client.transport.begin_rollback_review(trusted_urls)
        click.echo(
            "Every node that answers lacks a change of the nodes, or a recovery, that this machine "
            f"has seen. For {ROLLBACK_REVIEW_SECONDS // 60} minutes, commands with these "
            "credentials apply to those nodes. If newer nodes are only stopped or cut off, such "
            "changes are lost when they return.",
            err=True,
        )


def _find_cluster_directory() -> Path | None:
    parameters = click.get_current_context().params
    path: Path = parameters["cluster_directory"] or parameters["credentials_path"].parent
    return path if (path / KEY_FILE).exists() else None


def _describe_report(report: ForkReport) -> str:
    fork, lost = report.fork, report.lost_history
    start = format_time(lost.diverged_after) if lost.diverged_after else "the first start"
    lines = [f"Evidence: {fork.describe_evidence()}."]
    if fork.manifest is not None:
        lines.append(f"That version was published {format_time(fork.manifest.published_at)}.")
    elif fork.receipt is not None:
        lines.append(f"That upload was saved {format_time(fork.receipt.saved_at)}.")
    else:
        lines.append(
            "No site has shown where the histories diverge. If the copies are older than the time "
            "below, repeat everything since they were made."
        )
    if not fork.is_confirmed:
        lines.append(
            "A retired key signed it, so it may be forged. Unless data directories were restored "
            "from copies, run `petrel teacher dismiss-fork` instead."
        )
    lines += [
        f"Versions {lost.first_version} to {lost.last_version} and rounds up to {lost.last_round} "
        f"are given up. The lost history adds {lost.rho:,.1f} to the privacy loss (rho).",
        f"Whatever it did after {start} may be undone:",
        "  - Revoked and rotated site and operator tokens may work again. Revoke or rotate them.",
        "    If one has uploaded to an unpublished round, run `petrel round abandon`.",
        "  - Enrolments, rosters, schedules, settings, proxy set and group limits are as before.",
        "  - Retractions are gone. To repeat one, pause the rounds, acknowledge, and then retract.",
        "  - Nodes that it added must be stopped and erased. Nodes that it removed are back.",
        "  - Its receipts count in no later version.",
        "Any unpublished round that precedes a rotation of the keys is abandoned.",
    ]
    if fork.lost_key:
        lines.append(
            "The newest keys apply again from the next round, and every unpublished round is "
            "abandoned, because it has retired keys."
        )
    return "\n".join(lines)
