"""`petrel node add`, `petrel node remove` and `petrel node set-region`."""

import time
from pathlib import Path

import click
import msgspec
from msgspec.structs import asdict

from petrel.cli.operator_support import Output, needs_confirmation, pass_operator_client, yes_option
from petrel.cli.options import json_option, print_json
from petrel.cli.paths import LocalPath
from petrel.cli.status import format_regions
from petrel.client.errors import ProblemError, TransportError
from petrel.client.operator import OperatorClient
from petrel.placement.membership import get_fault_tolerance
from petrel.placement.regions import describe_regions
from petrel.protocol.operator.cluster_key import KEY_FILE
from petrel.protocol.operator.nodes import MembershipReport, NewNode, RegionReport
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.provisioning import cluster_directory, node_addresses, node_changes
from petrel.provisioning.directory_lock import lock_cluster_directory
from petrel.rpc.addresses import NodeAddress

POLL_INTERVAL_SECONDS = 0.25


@click.command("add")
@click.argument("directory", type=LocalPath(exists=True, file_okay=False))
@click.option("--host", help="The name by which peers reach the node.  [default: this machine]")
@click.option("--endpoint", help="The URL that sites use.  [default: https://HOST:PORT]")
@click.option("--region", help="The node's region. Required if the other nodes have one.")
@click.option(
    "--credentials",
    "credentials_path",
    type=LocalPath(exists=True, dir_okay=False),
    envvar="PETREL_CREDENTIALS",
    show_envvar=True,
    help="An operator's credentials file.  [default: DIRECTORY/admin.toml]",
)
@json_option
def add_node(
    directory: Path,
    host: str | None,
    endpoint: str | None,
    region: str | None,
    credentials_path: Path | None,
    as_json: bool,
) -> None:
    """Create the next node's directory in the cluster DIRECTORY, and register the node.

    The node joins once it runs. After an interruption, repeat the same command.
    """
    click.get_current_context().with_resource(lock_cluster_directory(directory))
    credentials_path = credentials_path or directory / cluster_directory.ADMIN_CREDENTIALS_FILE
    with OperatorClient.from_credentials(
        credentials_path, cluster_directory=directory, task=DEFAULT_TASK
    ) as client:
        report = client.get_membership()
        if region is None and (regions := _describe_regions(report)):
            names = ", ".join(each.name for each in regions)
            raise click.UsageError(f"--region is missing; the other nodes are in {names}")
        addresses = msgspec.convert(report.nodes, list[NodeAddress], from_attributes=True)
        last_path = cluster_directory.get_node_path(directory, len(addresses) - 1)
        is_interrupted = (
            report.nodes[-1].state == "joining"
            and not last_path.exists()
            and addresses[-1]
            == node_changes.plan_node_address(addresses[:-1], host, endpoint, region)
        )
        if not is_interrupted:
            addresses.append(node_changes.plan_node_address(addresses, host, endpoint, region))
        node_id, address = len(addresses) - 1, addresses[-1]
        report = client.add_node(NewNode(node_id, **asdict(address)))
    removed_nodes = _list_removed_nodes(report)
    path = node_changes.create_node_directory(directory, addresses, removed_nodes)
    node_changes.mark_removed_nodes(directory, removed_nodes)
    if node_addresses.is_loopback(address.host) != node_addresses.is_loopback(addresses[0].host):
        click.echo("Nodes on loopback addresses cannot reach nodes on other machines.", err=True)
    if as_json:
        print_json({"node_id": node_id, "endpoint": address.endpoint, "directory": str(path)})
    else:
        click.echo(f"Node {node_id} is registered: {address.endpoint}")
        click.echo(f"It joins once it runs on {address.host}: petrel node run {path}")
        if regions := _describe_regions(report):
            click.echo(format_regions(regions))


@click.command("set-region")
@click.argument("region")
@click.argument(
    "node_ids", metavar="INDEX...", type=click.IntRange(0, 9999), nargs=-1, required=True
)
@pass_operator_client
def set_region(client: OperatorClient, region: str, node_ids: tuple[int, ...]) -> Output:
    """Set the region of some nodes. An empty REGION removes them from theirs."""
    if region:
        node_addresses.check_region(region)
    report = client.set_region(node_ids, region)
    regions = _describe_regions(report)
    return report, format_regions(regions) if regions else "No node has a region."


@click.command("remove")
@click.argument("node_id", metavar="INDEX", type=click.IntRange(0, 9999))
@yes_option
@pass_operator_client
def remove_node(client: OperatorClient, node_id: int) -> Output:
    """Drain and remove a node, alive or dead, and return when that is done.

    A round that has uploads on the node is published first. The removal continues if this command
    is interrupted; repeat it to wait again.
    """
    if needs_confirmation():
        nodes = client.get_membership().nodes
        count = sum(node.state == "active" and node.node_id != node_id for node in nodes)
        click.confirm(
            f"Remove node {node_id} for good? {count} nodes remain, of which "
            f"{max(0, get_fault_tolerance(count))} may fail.",
            abort=True,
        )
    report = client.remove_node(node_id)
    options = click.get_current_context().params
    directory = options["cluster_directory"] or options["credentials_path"].parent
    if (directory / KEY_FILE).exists():
        with lock_cluster_directory(directory):
            node_changes.mark_pending_removal(directory, node_id)
    report = _wait_for_removal(client, node_id, report)
    if (directory / KEY_FILE).exists():
        with lock_cluster_directory(directory):
            node_changes.mark_removed_nodes(directory, _list_removed_nodes(report))
    text = f"Node {node_id} is removed. Stop it and erase its directory."
    regions = _describe_regions(report)
    return report, f"{text}\n{format_regions(regions)}" if regions else text


def _wait_for_removal(
    client: OperatorClient, node_id: int, report: MembershipReport
) -> MembershipReport:
    """Print each step to stderr, and outlast any outage."""
    steps, printed_steps = report.pending_steps, list[str]()
    while report.nodes[node_id].state != "removed":
        for step in steps:
            if step not in printed_steps:
                click.echo(step, err=True)
        printed_steps = steps
        time.sleep(POLL_INTERVAL_SECONDS)
        try:
            report = client.get_membership()
            steps = report.pending_steps
        except (ProblemError, TransportError) as error:
            if not error.is_retryable if isinstance(error, ProblemError) else error.is_permanent:
                raise
            steps = [f"Waiting for the cluster: {error}"]
    return report


def _describe_regions(report: MembershipReport) -> list[RegionReport]:
    """Return the regions once the pending changes are complete, and while no node has failed."""
    states = ("joining", "promoting", "active")
    regions = {node.node_id: node.region for node in report.nodes if node.state in states}
    return describe_regions(regions, (), get_fault_tolerance(len(regions)))


def _list_removed_nodes(report: MembershipReport) -> list[int]:
    return [node.node_id for node in report.nodes if node.state == "removed"]
