"""`petrel proxy-set`."""

from importlib import import_module
from importlib.util import find_spec
from pathlib import Path
from textwrap import indent

import click

from petrel.cli.client_support import pass_client
from petrel.cli.options import print_json
from petrel.client.paths import resolve_output_path
from petrel.client.proxy_set import ProxySet, fetch_proxy_set_info
from petrel.client.site import Client
from petrel.files.atomic_writes import replace_atomically

OPERATOR_MODULE = "petrel.cli.proxy_set_update"
OPERATOR_COMMANDS = {"set-description": "set_description", "update": "update"}


class ProxySetGroup(click.Group):
    """It has the operator's commands only in the full distribution, and imports them on use."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        names = OPERATOR_COMMANDS if find_spec(OPERATOR_MODULE) else []
        return [*super().list_commands(ctx), *names]

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name in OPERATOR_COMMANDS and find_spec(OPERATOR_MODULE):
            module = import_module(OPERATOR_MODULE)
            command: click.Command = getattr(module, OPERATOR_COMMANDS[cmd_name])
            return command
        return super().get_command(ctx, cmd_name)


@click.group(cls=ProxySetGroup)
def proxy_set() -> None:
    """The public images and findings that every site scores."""


@proxy_set.command()
@click.option(
    "--output",
    "output_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="The CSV file to write. Default: standard output.",
)
@click.option("--newest", "is_newest", is_flag=True, help="The newest set, accepted or not.")
@click.option("--id", "proxy_set_id", metavar="ID", help="The set that a manifest names.")
@pass_client(retry_seconds=10)
def export(
    client: Client,
    output_path: Path | None,
    is_newest: bool,
    proxy_set_id: str | None,
    as_json: bool,
) -> None:
    """Write a CSV template: the header `image_id,FINDING,...` and one empty row per image.

    Its rows and columns are in the order that arrays use: by default, that of the set which the
    site has accepted.
    """
    if is_newest and proxy_set_id:
        raise click.UsageError("expected at most one of --newest and --id")
    current = client.get_newest_proxy_set() if is_newest else client.get_proxy_set(proxy_set_id)
    summary = _summarize_set(current)
    if is_newest and not as_json:
        command = f"petrel proxy-set accept --id {current.id}"
        click.echo(f"A site that has scored this set accepts it with `{command}`.", err=True)
    if output_path is None:
        if as_json:
            print_json({**summary, "image_ids": current.image_ids})
        else:
            click.echo(current.build_template(), nl=False)
        return
    try:
        with replace_atomically(resolve_output_path(output_path)) as file:
            file.write(current.build_template())
    except OSError as error:
        raise click.ClickException(f"cannot write {output_path}: {error.strerror}") from error
    if as_json:
        print_json(summary)
    else:
        click.echo(
            f"Wrote {current.image_count} images x {len(current.findings)} findings to "
            f"{output_path}."
        )


@proxy_set.command()
@click.option(
    "--id",
    "proxy_set_id",
    metavar="ID",
    help="The set that the site scored.  [default: the newest set, unless the site may have "
    "scored another]",
)
@pass_client(retry_seconds=10)
def accept(client: Client, proxy_set_id: str | None, as_json: bool) -> None:
    """Give this site's uploads and teachers the order of a new proxy set. This is final."""
    accepted = client.accept_proxy_set(proxy_set_id)
    if as_json:
        print_json(_summarize_set(accepted))
    else:
        click.echo(
            f"Uploads and teachers now have the {accepted.image_count} images x "
            f"{len(accepted.findings)} findings of proxy set {accepted.id}."
        )


@proxy_set.command()
@pass_client(retry_seconds=10)
def describe(client: Client, as_json: bool) -> None:
    """Show where the images are, how to prepare them, and what each finding means."""
    description = client.get_proxy_set_description()
    if as_json:
        print_json(description)
        return
    sections = {"Images": description.images, "Preparation": description.preparation}
    for finding in fetch_proxy_set_info(client.transport).findings:
        sections[f"Finding {finding}"] = description.findings.get(finding, "")
    for title, text in sections.items():
        click.echo(f"{title}:\n{indent(text.strip() or 'Not described; ask the operator.', '  ')}")


def _summarize_set(described: ProxySet) -> dict[str, object]:
    return {
        "id": described.id,
        "image_count": described.image_count,
        "findings": described.findings,
    }
