"""`petrel cluster restart`."""

import time

import click

from petrel.cli.operator_support import Output, pass_operator_client
from petrel.cli.status import wait_for_status
from petrel.client.operator import OperatorClient
from petrel.protocol.operator.nodes import RestartRequest
from petrel.protocol.operator.status import ClusterStatus

ANSWER_TIMEOUT_SECONDS = 15
START_TIMEOUT_SECONDS = 300


@click.command("restart")
@click.option(
    "--wait",
    "wait_seconds",
    type=click.IntRange(0),
    default=1800,
    show_default=True,
    metavar="SECONDS",
    help="Fail, without a restart, if there is no quiet moment in this time.",
)
@click.option("--now", "is_immediate", is_flag=True, help="Do not wait for a quiet moment.")
@pass_operator_client
def restart_cluster(client: OperatorClient, wait_seconds: int, is_immediate: bool) -> Output:
    """Restart all nodes together between rounds, on the release that is installed on them."""
    status = (
        wait_for_status(client, _has_all_answers, ANSWER_TIMEOUT_SECONDS) or client.get_status()
    )
    deadline = time.monotonic() + wait_seconds
    # The restart can lose the reply, and a repeated request has no effect.
    client.transport.retry_seconds = START_TIMEOUT_SECONDS
    start_times = [node.started_at for node in status.nodes if node.started_at]
    request, last_activity = RestartRequest(status.server_time, start_times, is_immediate), None
    while (report := client.restart_nodes(request)).activity:
        if time.monotonic() > deadline:
            raise click.ClickException(
                f"no node was restarted, because after {wait_seconds} s {report.activity}. "
                "Pass a longer --wait, or --now"
            )
        if report.activity != last_activity:
            click.echo(f"Waiting, because {report.activity}.", err=True)
        last_activity = report.activity

    def has_restarted(status: ClusterStatus) -> bool:
        nodes = (node for node in status.nodes if not node.is_absent)
        return all(node.state == "ready" and node.started_at not in start_times for node in nodes)

    client.transport.retry_seconds = 0  # This loop repeats the request, without warnings.
    if (new_status := wait_for_status(client, has_restarted, START_TIMEOUT_SECONDS)) is None:
        raise click.ClickException(
            f"the nodes are not ready {START_TIMEOUT_SECONDS} s after their restart; "
            "`petrel status` says why"
        )
    lines = [f"The nodes have restarted, and serve with release {report.release}."]
    for node in new_status.nodes:
        if node.is_absent:
            lines.append(f"Node {node.index} is absent. Install that release before it starts.")
    return report, "\n".join(lines)


def _has_all_answers(status: ClusterStatus) -> bool:
    return all(node.started_at or node.is_absent for node in status.nodes)
