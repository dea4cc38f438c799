"""`petrel cluster`, and its commands that work on a cluster directory."""

import signal
import sys
import time
from ipaddress import IPv4Address, IPv6Address, ip_address
from pathlib import Path

import click

from petrel.aggregation.secret_weights import MASKING_SITE_COUNT
from petrel.cli.cluster_restart import restart_cluster
from petrel.cli.operator_support import format_time
from petrel.cli.options import json_option, print_json
from petrel.cli.paths import LocalPath
from petrel.cli.privacy import describe_expected_privacy
from petrel.cli.status import format_regions
from petrel.cli.task_definition import describe_classes, pass_task_definition
from petrel.client.operator import OperatorClient
from petrel.placement.membership import get_fault_tolerance
from petrel.placement.regions import describe_regions
from petrel.protocol.operator.nodes import MAX_NODE_COUNT
from petrel.protocol.settings import Settings
from petrel.protocol.tasks import DEFAULT_TASK
from petrel.provisioning import (
    certificate_files,
    cluster_directory,
    key_files,
    node_addresses,
    proxy_sets,
)
from petrel.provisioning.certificates import DEFAULT_VALIDITY_DAYS
from petrel.provisioning.directory_lock import lock_cluster_directory
from petrel.provisioning.node_processes import start_node_process, stop_node_processes
from petrel.server.config import IMAGE_IDS_FILE, NodeDirectory

DIRECTORY = LocalPath(file_okay=False)
EXISTING_FILE = LocalPath(exists=True, dir_okay=False)
PORT = click.IntRange(1, node_addresses.MAX_PORT)


@click.group()
def cluster() -> None:
    """Create a cluster's files, run it on this machine, or restart it."""


cluster.add_command(restart_cluster)


@cluster.command("init")
@click.argument("directory", type=DIRECTORY)
@click.option(
    "--nodes",
    "node_count",
    type=click.IntRange(1, MAX_NODE_COUNT),
    help="Number of nodes, all on this machine.",
)
@click.option("--hosts", metavar="H1,H2,...", help="The name by which peers reach each node.")
@click.option(
    "--base-port",
    type=PORT,
    default=node_addresses.DEFAULT_BASE_PORT,
    show_default=True,
    help="The i-th node of a host uses four ports from this port + 10i.",
)
@click.option("--public-port", type=PORT, help="One site-facing port for all nodes, such as 443.")
@click.option(
    "--endpoints", metavar="URL1,URL2,...", help="The URL by which sites reach each node."
)
@click.option("--regions", metavar="R1,R2,...", help="The region of each node.")
@click.option(
    "--bind-host", type=ip_address, metavar="IP", help="The address on which the nodes listen."
)
@pass_task_definition
@click.option("--etcd-binary", metavar="PATH", help="The etcd executable on the nodes' machines.")
@click.option(
    "--ca-certificate",
    "ca_certificate_path",
    type=EXISTING_FILE,
    help="PEM authorities that sites also trust; needed for `cluster install-certificate`.",
)
def initialize_cluster(
    directory: Path,
    node_count: int | None,
    hosts: str | None,
    base_port: int,
    public_port: int | None,
    endpoints: str | None,
    regions: str | None,
    bind_host: IPv4Address | IPv6Address | None,
    proxy_set: proxy_sets.ProxySetSource,
    proxy_set_path: Path | None,
    settings: Settings,
    site_count: int | None,
    etcd_binary: str | None,
    ca_certificate_path: Path | None,
) -> None:
    """Create the authorities, the secrets, admin.toml and a directory for each node."""
    if (node_count is None) == (hosts is None):
        raise click.UsageError("expected exactly one of --nodes and --hosts")
    host_names = [node_addresses.LOOPBACK_HOST] * node_count if node_count else _split_list(hosts)
    addresses = node_addresses.plan_addresses(
        host_names, base_port, public_port, _split_list(endpoints), _split_list(regions)
    )
    cluster_directory.create_cluster_directory(
        directory,
        addresses,
        proxy_set,
        settings,
        bind_host=str(bind_host) if bind_host else None,
        etcd_binary=etcd_binary,
        extra_ca_certificate=(
            certificate_files.read_certificates(ca_certificate_path) if ca_certificate_path else ""
        ),
    )
    if site_count:
        click.echo(describe_expected_privacy(settings.aggregation, site_count))
        if site_count < MASKING_SITE_COUNT:
            click.echo(
                f"With fewer than {MASKING_SITE_COUNT} sites, a missed upload can reveal much of "
                "how a site's model differs."
            )
        click.echo()
    click.echo(f"Proxy set: {proxy_set.image_count:,} images, {len(proxy_set.findings)} findings")
    if proxy_set_path:
        click.echo(f"First image ID: {proxy_set.first_image_id}")
    if settings.aggregation.has_classes:
        click.echo(describe_classes(proxy_set, settings))
    elif proxy_set_path:
        click.echo(f"Findings, which cannot be removed later: {', '.join(proxy_set.findings)}")
    fault_tolerance = get_fault_tolerance(len(addresses))
    click.echo(f"Nodes: {len(addresses)}, of which {fault_tolerance} may fail")
    if regions:
        node_regions = {index: address.region for index, address in enumerate(addresses)}
        click.echo(format_regions(describe_regions(node_regions, (), fault_tolerance)))
    for node_index, address in enumerate(addresses):
        click.echo(f"{cluster_directory.get_node_path(directory, node_index)}: {address.endpoint}")
    click.echo(f"Operator credentials: {directory / cluster_directory.ADMIN_CREDENTIALS_FILE}")
    if node_count:
        click.echo(f"Start it with: petrel cluster up {directory}")
    else:
        click.echo("Copy each node directory to its host and start it with: petrel node run PATH")
        if proxy_set_path and (directory / IMAGE_IDS_FILE).exists():
            click.echo(
                "The image IDs are too large for a node directory. Once the nodes run, send them "
                f"with the same table options: petrel proxy-set update {proxy_set_path}"
            )


@cluster.command("up")
@click.argument("directory", type=DIRECTORY)
def run_cluster(directory: Path) -> None:
    """Run every current node as its own process, until interrupted or until all have exited."""
    nodes = [NodeDirectory(path) for path in cluster_directory.list_node_paths(directory)]
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: sys.exit(0))
    processes = {}
    try:
        for node in nodes:
            processes[node.path] = process = start_node_process(node.path)
            endpoint = node.config.nodes[node.config.node_index].endpoint
            click.echo(f"{node.path.name}: {endpoint}, process {process.pid}")
        while processes:
            time.sleep(0.2)
            for path in [path for path, process in processes.items() if process.poll() is not None]:
                click.echo(
                    f"{path.name} exited with status {processes.pop(path).returncode}; "
                    f"restart it with: petrel node run {path}",
                    err=True,
                )
    finally:
        stop_node_processes(processes.values())
    raise click.ClickException("every node has exited")


@cluster.command("rotate-keys")
@click.argument("directory", type=DIRECTORY)
@click.option(
    "--credentials",
    "credentials_path",
    type=LocalPath(dir_okay=False),
    envvar="PETREL_CREDENTIALS",
    show_envvar=True,
    help="An operator's credentials.  [default: DIRECTORY/admin.toml]",
)
@click.option(
    "--continue",
    "should_continue",
    is_flag=True,
    help="Use the keys of the unfinished rotation. No secrets.toml may have leaked since then.",
)
@json_option
def rotate_keys(
    directory: Path, credentials_path: Path | None, should_continue: bool, as_json: bool
) -> None:
    """Replace the cluster secret and the signing key from the next round.

    Nodes on other machines need their new secrets.toml first; the command says when.
    """
    credentials_path = credentials_path or directory / cluster_directory.ADMIN_CREDENTIALS_FILE
    with (
        lock_cluster_directory(directory),
        OperatorClient.from_credentials(
            credentials_path, cluster_directory=directory, task=DEFAULT_TASK
        ) as client,
    ):
        generation, generated_at = key_files.rotate_keys(directory, client, should_continue)
    key = generation.signing_key
    if generated_at:
        click.echo(
            f"This finished the rotation of {format_time(generated_at)}. If a secrets.toml may "
            f"have leaked since then, rotate again once round {key.first_round} has opened.",
            err=True,
        )
    if as_json:
        print_json(key)
    else:
        click.echo(f"The new keys apply from round {key.first_round}.")
        click.echo(f"Public signing key: {key.public_key}")
        click.echo(f"Back up {directory} again: a restore needs the new keys.")


@cluster.command("renew-certificates")
@click.argument("directory", type=DIRECTORY)
@click.option(
    "--validity-days",
    type=click.IntRange(1, 3650),
    default=DEFAULT_VALIDITY_DAYS,
    show_default=True,
)
def renew_certificates(directory: Path, validity_days: int) -> None:
    """Renew every node's certificates. Keys and all credentials files stay valid."""
    with lock_cluster_directory(directory):
        expiries = certificate_files.renew_certificates(directory, validity_days)
    for path, expiry in expiries.items():
        outcome = f"valid until {expiry:%Y-%m-%d}" if expiry else "skipped: another CA issued it"
        click.echo(f"{path}: {outcome}")
    click.echo("Copy the files to their hosts. Running nodes load them by themselves.")


@cluster.command("replace-peer-authority")
@click.argument("directory", type=DIRECTORY)
def replace_peer_authority(directory: Path) -> None:
    """Replace the cluster key and every peer certificate, so that no leaked one is accepted.

    Stop all nodes first: those with old and new certificates cannot reach each other.
    """
    with lock_cluster_directory(directory):
        try:
            cluster_directory.replace_peer_authority(directory)
        except OSError as error:
            raise click.ClickException(f"cannot update {directory}: {error}; repeat it") from error
    click.echo(
        "Copy each node's peer.crt, peer.key and peer-ca.crt to its host, and start all nodes."
    )
    click.echo(f"Back up {directory} again: it has a new cluster key.")


@cluster.command("install-certificate")
@click.argument("directory", type=DIRECTORY)
@click.option("--node", "node_index", type=click.IntRange(0), required=True, help="The node index.")
@click.option("--certificate", type=EXISTING_FILE, required=True, help="The PEM chain, leaf first.")
@click.option("--key", type=EXISTING_FILE, required=True, help="The unencrypted PEM private key.")
def install_certificate(directory: Path, node_index: int, certificate: Path, key: Path) -> None:
    """Replace a node's site-facing certificate with your own, if sites would accept it."""
    with lock_cluster_directory(directory):
        paths = certificate_files.install_certificate(directory, node_index, certificate, key)
    for path in paths:
        click.echo(f"{path}: replaced")
    click.echo("Copy the files to the node's host. A running node loads them by itself.")


def _split_list(text: str | None) -> list[str]:
    return [item.strip() for item in text.split(",")] if text else []
