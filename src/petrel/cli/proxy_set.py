"""`petrel proxy-set`."""

from pathlib import Path

import click

from petrel.cli.client_support import pass_client
from petrel.cli.options import print_json
from petrel.client.site import Client
from petrel.files.atomic_writes import replace_atomically


@click.group()
def proxy_set() -> None:
    """The public images and findings that every site scores."""


@proxy_set.command()
@click.option(
    "--output",
    "output_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="The CSV file to write. Default: standard output.",
)
@pass_client(retry_seconds=10)
def export(client: Client, output_path: Path | None, as_json: bool) -> None:
    """Write a CSV template: the header `image_id,FINDING,...` and one empty row per image.

    Its rows and columns are in the order that arrays use.
    """
    current = client.get_proxy_set()
    summary = {"id": current.id, "image_count": current.image_count, "findings": current.findings}
    if output_path is None:
        if as_json:
            print_json({**summary, "image_ids": current.image_ids})
        else:
            click.echo(current.build_template(), nl=False)
        return
    try:
        with replace_atomically(output_path) as file:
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
