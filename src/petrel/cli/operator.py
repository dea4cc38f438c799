"""`petrel operator`: named tokens for the operator API."""

from pathlib import Path

import click

from petrel.cli.credentials_files import get_credentials_path, issue_credentials
from petrel.cli.operator_support import (
    Output,
    format_table,
    output_directory_option,
    pass_operator_client,
)
from petrel.client.operator import OperatorClient
from petrel.protocol.admin_messages import OperatorDetails, OperatorRole


@click.group()
def operator() -> None:
    """Add, list and revoke operator tokens."""


@operator.command("add")
@click.argument("name")
@click.option("--read-only", is_flag=True, help="Permit only reads: status, dashboard, metrics.")
@output_directory_option
@pass_operator_client
def add_operator(
    client: OperatorClient, name: str, read_only: bool, output_directory: Path
) -> Output:
    """Create a token. The audit log records its actions under NAME."""
    role: OperatorRole = "read-only" if read_only else "operator"
    path = get_credentials_path(output_directory, name)
    if path.exists() and OperatorDetails(name, role) not in client.list_operators():
        raise click.ClickException(f"{path} already exists; refusing to overwrite it")
    issue_credentials(
        client, output_directory, [name], lambda tokens: [client.add_operator(name, role, *tokens)]
    )
    return {"name": name, "role": role, "credentials": str(path)}, f"Wrote {path}"


@operator.command("list")
@pass_operator_client
def list_operators(client: OperatorClient) -> Output:
    """List the operators and their roles."""
    return _format_operators(client.list_operators())


@operator.command("revoke")
@click.argument("name")
@pass_operator_client
def revoke_operator(client: OperatorClient, name: str) -> Output:
    """Invalidate an operator's token at once."""
    if all(other.name != name for other in client.list_operators()):
        raise click.ClickException(f"no operator is named {name!r}")
    return _format_operators(client.revoke_operator(name))


def _format_operators(operators: list[OperatorDetails]) -> Output:
    rows = [(operator.name, operator.role) for operator in operators]
    return operators, format_table(["Name", "Role"], rows)
