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
from petrel.cli.options import json_option, print_json
from petrel.cli.paths import LocalPath
from petrel.client.errors import ProblemError
from petrel.client.operator import OperatorClient
from petrel.protocol.errors import ErrorCode
from petrel.protocol.names import compose_name, fold_name, resolve_names
from petrel.protocol.operator.access import OperatorDetails, OperatorRole


@click.group()
def operator() -> None:
    """Add, list, revoke and recover operator tokens."""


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
        raise click.ClickException(
            f"{path} already exists, but {name!r} is no {role} of the cluster, as after a restore "
            "or a revocation. Move the file aside"
        )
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
    """Invalidate an operator's token at once. Safe to repeat after an interruption."""
    known_operators = client.list_operators()
    known_names = [other.name for other in known_operators]
    [name] = resolve_names([name], known_names)
    try:
        operators = client.revoke_operator(name)  # Also keeps a delayed addition from committing.
    except ProblemError as error:
        if error.code is not ErrorCode.INVALID_TOKEN or name != client.credentials.name:
            raise
        # The token was valid for the list above, so it has been revoked since.
        operators = [other for other in known_operators if other.name != name]
    for other in operators:
        if name not in known_names and fold_name(other.name) == fold_name(name):
            raise click.ClickException(
                f"no operator is named {name!r}, but {other.name!r} has a token"
            )
    if name not in known_names and not any(
        entry.action == "operator.revoke"
        and compose_name(entry.details["name"]) == compose_name(name)
        for entry in client.iterate_audit_entries()
    ):
        raise click.ClickException(f"no operator is named {name!r}")
    return _format_operators(operators)


@operator.command("recover")
@click.argument("directory", type=LocalPath(exists=True, file_okay=False))
@click.option(
    "--ca-certificate",
    "ca_certificate_path",
    type=LocalPath(exists=True, dir_okay=False),
    help="The file that `cluster init` got, if DIRECTORY/admin.toml is gone.",
)
@click.option(
    "--keep-other-tokens",
    is_flag=True,
    help="The token was lost, not stolen: keep every read-only token.",
)
@json_option
def recover_operator(
    directory: Path, ca_certificate_path: Path | None, keep_other_tokens: bool, as_json: bool
) -> None:
    """Replace every operator's token by a new DIRECTORY/admin.toml.

    It also revokes the read-only tokens, which a thief could have issued. It needs the running
    cluster and its directory, and no token.
    """
    from petrel.provisioning import admin_credentials
    from petrel.provisioning.directory_lock import lock_cluster_directory

    with lock_cluster_directory(directory):
        path, revoked_names = admin_credentials.replace_operator_tokens(
            directory, ca_certificate_path, keep_other_tokens
        )
    if as_json:
        print_json({"credentials": str(path), "revoked": revoked_names})
        return
    click.echo(f"Wrote {path}. Revoked: {', '.join(revoked_names) or 'none'}")


def _format_operators(operators: list[OperatorDetails]) -> Output:
    rows = [(operator.name, operator.role) for operator in operators]
    return operators, format_table(["Name", "Role"], rows)
