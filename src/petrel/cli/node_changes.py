"""`petrel node add` and `petrel node remove`."""

import time
from pathlib import Path

import click
import msgspec
from msgspec.structs import asdict

from petrel.cli.operator_support import Output, needs_confirmation, pass_operator_client, yes_option
from petrel.cli.options import json_option, print_json
from petrel.client.errors import ProblemError, TransportError
from petrel.client.operator import OperatorClient
from petrel.placement.membership import get_fault_tolerance
from petrel.protocol.cluster_key import KEY_FILE
from petrel.protocol.node_messages import MembershipReport, NewNode
from petrel.provisioning import cluster_directory, node_addresses, node_changes
from petrel.provisioning.directory_lock import lock_cluster_directory
from petrel.rpc.addresses import NodeAddress

POLL_INTERVAL_SECONDS = 0.25


@click.command("add")
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--host", help="The name by which peers reach the node.  [default: this machine]")
@click.option("--endpoint", help="The URL that sites use.  [default: https://HOST:PORT]")
@click.option(
    "--credentials",
    "credentials_path",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    envvar="PETREL_CREDENTIALS",
    show_envvar=True,
    help="An operator's credentials file.  [default: DIRECTORY/admin.toml]",
)
@json_option
def add_node(
    directory: Path,
    host: str | None,
    endpoint: str | None,
    credentials_path: Path | None,
    as_json: bool,
) -> None:
    """Create the next node's directory in the cluster DIRECTORY, and register the node.

    The node joins once it runs. After an interruption, repeat the same command.
    """
    click.get_current_context().with_resource(lock_cluster_directory(directory))
    credentials_path = credentials_path or directory / cluster_directory.ADMIN_CREDENTIALS_FILE
    with OperatorClient.from_credentials(credentials_path, cluster_directory=directory) as client:
        report = client.get_membership()
        addresses = msgspec.convert(report.nodes, list[NodeAddress], from_attributes=True)
        last_path = cluster_directory.get_node_path(directory, len(addresses) - 1)
        is_interrupted = (
            report.nodes[-1].state == "joining"
            and not last_path.exists()
            and addresses[-1] == node_changes.plan_node_address(addresses[:-1], host, endpoint)
        )
        if not is_interrupted:
            addresses.append(node_changes.plan_node_address(addresses, host, endpoint))
        node_id, address = len(addresses) - 1, addresses[-1]
        client.add_node(NewNode(node_id, **asdict(address)))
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
    return report, f"Node {node_id} is removed. Stop it and erase its directory."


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


def _list_removed_nodes(report: MembershipReport) -> list[int]:
    return [node.node_id for node in report.nodes if node.state == "removed"]
