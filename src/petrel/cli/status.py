"""`petrel status`."""

import time
from collections.abc import Callable

import click
from msgspec.structs import replace

from petrel.cli.operator_support import Output, format_table, format_time, pass_operator_client
from petrel.cli.options import print_json
from petrel.cli.round import format_round
from petrel.cli.task import format_tasks
from petrel.client.errors import ProblemError, TransportError
from petrel.client.operator import OperatorClient
from petrel.protocol.errors import ErrorCode
from petrel.protocol.operator.nodes import RegionReport
from petrel.protocol.operator.problems import ClusterProblem
from petrel.protocol.operator.status import ClusterStatus, FindingReport, NodeReport

POLL_INTERVAL_SECONDS = 0.5


@click.command("status")
@click.option(
    "--wait",
    "wait_seconds",
    type=click.IntRange(0),
    metavar="SECONDS",
    help="First wait until every node is ready, with no repairs, full disk or witness error; "
    "fail at this timeout.",
)
@pass_operator_client
def show_status(client: OperatorClient, wait_seconds: int | None) -> Output:
    """Show the nodes, the round's progress, the latest version, and what is wrong."""
    try:
        status = wait_for_status(client, _is_healthy, wait_seconds or 0) or client.get_status()
    except ProblemError as error:
        if error.code not in (ErrorCode.UNAVAILABLE, ErrorCode.INSUFFICIENT_STORAGE):
            raise
        nodes = _collect_readiness(client)
        if click.get_current_context().params["as_json"]:
            print_json({"error": str(error), "nodes": nodes})
        rows = [(node["endpoint"], node["detail"] or node["state"]) for node in nodes]
        table = format_table(["Endpoint", "State"], rows)
        raise click.ClickException(f"{error}\n{table}") from error
    if wait_seconds is not None and not _are_nodes_ready(status):
        raise click.ClickException(
            f"some nodes are not ready or still have repairs after {wait_seconds} s\n"
            f"{_format_nodes(status.nodes)}"
        )
    if failure := _find_failure(status):
        if click.get_current_context().params["as_json"]:
            print_json(status)
        raise click.ClickException(f"{failure}\n{_format_nodes_and_problems(status)}")
    sections = [
        _format_nodes(status.nodes),
        *([format_regions(status.regions)] if status.regions else []),
        *([format_tasks(status.tasks), f"Task: {status.task}"] if len(status.tasks) > 1 else []),
        _format_rounds(status),
        _format_teacher(status),
        _format_findings(status.findings),
        *map(_format_problem, status.problems),
    ]
    return status, "\n\n".join(sections)


def _find_failure(status: ClusterStatus) -> str | None:
    """Return why the command must exit with 1."""
    if diverged := [n.index for n in status.nodes if n.is_diverged or n.branch_directory]:
        return f"nodes {diverged} hold commits that the cluster lacks"
    if status.fork:
        return "publication has stopped"
    if forked := [task.name for task in status.tasks if task.has_fork and not task.closed_at]:
        return f"publication has stopped in the tasks {forked}"
    return _find_transient_failure(status)


def _find_transient_failure(status: ClusterStatus) -> str | None:
    """Return a failure that can end without an operator's command, so that `--wait` awaits it."""
    if full := [node.index for node in status.nodes if node.is_disk_full]:
        return f"nodes {full} have a full disk"
    if unwitnessed := [node.index for node in status.nodes if node.witness_error]:
        return f"nodes {unwitnessed} cannot use the witness"
    return None


def _is_healthy(status: ClusterStatus) -> bool:
    return _are_nodes_ready(status) and not _find_transient_failure(status)


def _are_nodes_ready(status: ClusterStatus) -> bool:
    return all(node.state == "ready" and not node.pending_repair_count for node in status.nodes)


def wait_for_status(
    client: OperatorClient, is_expected: Callable[[ClusterStatus], bool], timeout_seconds: float
) -> ClusterStatus | None:
    """Return the first expected status, or None at the timeout."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        try:
            if is_expected(status := client.get_status()):
                return status
        except (ProblemError, TransportError) as error:
            if not error.is_retryable if isinstance(error, ProblemError) else error.is_permanent:
                raise
        time.sleep(POLL_INTERVAL_SECONDS)
    return None


def _collect_readiness(client: OperatorClient) -> list[dict[str, str]]:
    """Ask each node for itself, which needs no quorum."""
    endpoints = {endpoint.url: endpoint for endpoint in client.transport.endpoints}
    rows = []
    for url in client.transport.endpoint_store.list_endpoints():
        try:
            client.transport.send_once(endpoints[url.rstrip("/")], "GET", "/readyz")
            rows.append((url, "ready", ""))
        except ProblemError as error:
            rows.append((url, "not_ready", error.detail))
        except TransportError:
            rows.append((url, "unreachable", ""))
    return [dict(zip(("endpoint", "state", "detail"), row, strict=True)) for row in rows]


def _format_nodes(nodes: list[NodeReport]) -> str:
    rows = [
        (
            node.index,
            node.endpoint,
            node.state.replace("_", " "),
            node.release,
            node.latest_version or None,
            node.pending_repair_count,
            None if node.disk_free_bytes is None else f"{node.disk_free_bytes / 1e9:,.1f} GB",
            node.detail,
        )
        for node in nodes
    ]
    headers = ["Node", "Endpoint", "State", "Release", "Version", "Repairs", "Disk free", "Detail"]
    return format_table(headers, rows)


def format_regions(regions: list[RegionReport]) -> str:
    rows = [
        (region.name, ", ".join(map(str, region.nodes)), "yes" if region.survives_loss else "no")
        for region in regions
    ]
    return format_table(["Region", "Nodes", "Cluster survives its loss"], rows)


def _format_problem(problem: ClusterProblem) -> str:
    commands = [f"  {command}" for command in problem.commands]
    title = f"{problem.severity.capitalize()}: {problem.title}"
    return "\n  ".join([title, *problem.details, problem.remedy, *commands])


def _format_nodes_and_problems(status: ClusterStatus) -> str:
    return "\n\n".join([_format_nodes(status.nodes), *map(_format_problem, status.problems)])


def _format_rounds(status: ClusterStatus) -> str:
    lines = [format_round(replace(status.round, remedy=None))]  # The problems have the remedy.
    if status.next_round_opens_at:
        opening_time = format_time(status.next_round_opens_at)
        lines.append(f"Its window opens at {opening_time}")
    if status.unpublished_rounds:
        lines.append(f"Awaiting publication: {', '.join(map(str, status.unpublished_rounds))}")
    return "\n".join(lines)


def _format_teacher(status: ClusterStatus) -> str:
    if (manifest := status.latest_teacher) is None:
        return "Teacher: no version is published yet"
    return (
        f"Teacher: version {manifest.version}, from round {manifest.round}, "
        f"published {format_time(manifest.published_at)}"
    )


def _format_findings(findings: list[FindingReport]) -> str:
    rows = [
        (
            finding.finding,
            None if finding.coverage is None else f"{finding.coverage:.1%}",
            finding.roster_size,
            finding.fault_budget,
            finding.quorum,
            sum(group.site_count for group in finding.limited_groups),
            finding.gap_detail or "",
        )
        for finding in findings
    ]
    return format_table(
        ["Finding", "Coverage", "Roster", "Fault budget", "Quorum", "Limited sites", "Gap"], rows
    )
