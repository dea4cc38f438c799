"""`petrel node`, and its commands that run on one node's machine."""

import asyncio
from pathlib import Path

import click

from petrel.cli.node_changes import add_node, remove_node, set_region
from petrel.cli.paths import LocalPath
from petrel.server.config import NodeDirectory


@click.group()
def node() -> None:
    """Run, add or remove a node, set its region, or declare silent nodes lost."""


node.add_command(add_node)
node.add_command(remove_node)
node.add_command(set_region)


@node.command("run")
@click.argument("node_directory", type=LocalPath(exists=True, file_okay=False))
@click.option(
    "--data-directory",
    type=LocalPath(file_okay=False),
    help="Where the node keeps all its state.  [default: NODE_DIRECTORY/data]",
)
def run(node_directory: Path, data_directory: Path | None) -> None:
    """Run the node in the foreground until SIGTERM. Logs go to stderr as JSON lines."""
    from petrel.server.node.process import run_node

    run_node(node_directory, data_directory or node_directory / "data")


@node.command("declare-lost")
@click.argument("node_directory", type=LocalPath(exists=True, file_okay=False))
@click.argument(
    "node_indices", metavar="INDEX...", type=click.IntRange(0, 999), nargs=-1, required=True
)
def declare_lost(node_directory: Path, node_indices: tuple[int, ...]) -> None:
    """Let a recovery go ahead without silent nodes that are gone for good.

    NODE_DIRECTORY is that of a running node. The lost nodes, and those whose disk was erased or
    restored from an older copy, must together be a minority; see docs/recovery.md. The command
    also lets a recovery go ahead from data directories that are copies, which records a fork.
    """
    from petrel.rpc.client import call_once
    from petrel.server.methods.nodes import DECLARE_LOST

    # A node without a quorum cannot know which tokens are revoked, so this uses the peer port,
    # where the node's own certificate authorizes it.
    directory = NodeDirectory(node_directory)
    address = directory.config.nodes[directory.config.node_index]
    call = call_once(address, directory.peer_certificates, DECLARE_LOST, list(node_indices))
    click.echo(asyncio.run(call))
