"""`petrel node`: commands that run on one node's machine."""

import importlib
from pathlib import Path

import click


@click.group()
def node() -> None:
    """Run one node."""


@node.command("run")
@click.argument("node_directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option(
    "--data-directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="Where the node keeps all its state.  [default: NODE_DIRECTORY/data]",
)
def run(node_directory: Path, data_directory: Path | None) -> None:
    """Run the node in the foreground until SIGTERM. Logs go to stderr as JSON lines."""
    run_node = importlib.import_module("petrel.server.node").run_node
    run_node(node_directory, data_directory or node_directory / "data")
