"""`petrel proxy-set`."""

from importlib.util import find_spec
from pathlib import Path
from pkgutil import resolve_name
from textwrap import indent

import click

from petrel.cli.client_support import pass_client
from petrel.cli.options import print_json
from petrel.cli.paths import LocalPath, write_output_file
from petrel.cli.proxy_image_fetch import fetch
from petrel.client.proxy_set import ProxySet, fetch_proxy_set_info
from petrel.client.site import Client

OPERATOR_MODULE = "petrel.cli.proxy_set_update"
OPERATOR_COMMANDS = {
    "create": "petrel.cli.proxy_image_sources:create",
    "set-description": f"{OPERATOR_MODULE}:set_description",
    "set-images": "petrel.cli.proxy_image_sources:set_images",
    "update": f"{OPERATOR_MODULE}:update",
}


class ProxySetGroup(click.Group):
    """It has the operator's commands only in the full distribution, and imports them on use."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        names = OPERATOR_COMMANDS if find_spec(OPERATOR_MODULE) else []
        return [*super().list_commands(ctx), *names]

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name in OPERATOR_COMMANDS and find_spec(OPERATOR_MODULE):
            command: click.Command = resolve_name(OPERATOR_COMMANDS[cmd_name])
            return command
        if cmd_name == "accept":
            ctx.fail("`accept` was removed; pass --proxy-set-id to upload, download and agent")
        return super().get_command(ctx, cmd_name)


@click.group(cls=ProxySetGroup)
def proxy_set() -> None:
    """The public images and findings that every site scores."""


proxy_set.add_command(fetch)


@proxy_set.command()
@click.option(
    "--output",
    "output_path",
    type=LocalPath(dir_okay=False),
    help="The CSV file to write. Default: standard output.",
)
@click.option("--newest", "is_newest", is_flag=True, help="The set of the next round.")
@click.option("--round", "is_round", is_flag=True, help="Only the images of the open round.")
@click.option("--id", "set_id", metavar="ID", help="Any set of `petrel proxy-set list`.")
@pass_client(retry_seconds=10)
def export(
    client: Client,
    output_path: Path | None,
    is_newest: bool,
    is_round: bool,
    set_id: str | None,
    as_json: bool,
) -> None:
    """Write a CSV template: the header `image_id,FINDING,...` and one empty row per image.

    Its rows and columns are in the order that arrays use. By default, it has the set that the
    site last scored.
    """
    if is_newest + is_round + bool(set_id) > 1:
        raise click.UsageError("expected at most one of --newest, --round and --id")
    if is_round:
        current = client.get_round_proxy_set()
    else:
        current = client.get_newest_proxy_set() if is_newest else client.get_proxy_set(set_id)
    summary = _summarize_set(current)
    if not as_json:
        click.echo(f"Name this set with `--proxy-set-id {current.id}`.", err=True)
    if output_path is None:
        if as_json:
            print_json({**summary, "image_ids": current.image_ids})
        else:
            click.echo(current.build_template(), nl=False)
        return
    with write_output_file(output_path) as file:
        file.write(current.build_template())
    if as_json:
        print_json(summary)
    else:
        click.echo(
            f"Wrote {current.image_count} images x {len(current.findings)} findings to "
            f"{output_path}."
        )


@proxy_set.command("list")
@pass_client(retry_seconds=10)
def list_sets(client: Client, as_json: bool) -> None:
    """List the IDs of the proxy sets, for --proxy-set-id."""
    enrolment = client.get_enrolment()
    roles = {
        "last_scored": enrolment.proxy_set.id if enrolment.site else None,
        "open_round": enrolment.round_set_id,
        "newest": enrolment.newest_set_id,
    }
    if as_json:
        print_json({**roles, "proxy_sets": enrolment.proxy_sets, "lost_sets": enrolment.lost_sets})
        return
    for each in enrolment.proxy_sets + enrolment.lost_sets:
        is_lost = each in enrolment.lost_sets
        notes = [
            f"{each.image_count} images x {len(each.findings)} findings",
            "lost by the cluster" if is_lost else f"from round {each.first_round}",
            *(role.replace("_", " ") for role, set_id in roles.items() if set_id == each.id),
        ]
        click.echo(f"{each.id}  {', '.join(notes)}")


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
