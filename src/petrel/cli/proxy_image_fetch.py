"""`petrel proxy-set fetch`."""

from pathlib import Path

import click

from petrel.cli.client_support import ProgressPrinter, pass_client
from petrel.cli.options import print_json
from petrel.cli.paths import LocalPath
from petrel.client.images.directory import ProxyImages, record_image_directory
from petrel.client.images.fetch import DEFAULT_CONNECTION_COUNT, fetch_images
from petrel.client.images.files import format_listing
from petrel.client.site import Client


@click.command()
@click.argument("directory", type=LocalPath(file_okay=False))
@click.option("--url", "mirror_url", help="A mirror to use.  [default: the signed address]")
@click.option(
    "--connections",
    "connection_count",
    type=click.IntRange(1, 32),
    default=DEFAULT_CONNECTION_COUNT,
    show_default=True,
    help="The number of parallel downloads.",
)
@pass_client()
def fetch(
    client: Client, directory: Path, mirror_url: str | None, connection_count: int, as_json: bool
) -> None:
    """Download the images to DIRECTORY/IMAGE_ID, and verify them against their signed digests.

    A repetition verifies every file, and downloads only the absent and the differing ones.

    Exit status: 0 if DIRECTORY has every image of the newest proxy set, else 1.
    """
    images = ProxyImages(directory)
    on_check, on_download = (ProgressPrinter(verb, "images") for verb in ("Checked", "Fetched"))
    report = fetch_images(client, images, mirror_url, connection_count, on_check, on_download)
    record_image_directory(client, images.path)
    if as_json:
        print_json(report)
    else:
        click.echo(
            f"{directory} has {report.image_count - len(report.failures):,} verified images. "
            f"Downloaded {report.downloaded_count:,} images of {report.downloaded_bytes:,} bytes."
        )
    if lines := [f"{image_id!r}: {reason}" for image_id, reason in report.failures.items()]:
        raise click.ClickException(
            f"{len(lines):,} images are missing; --json lists all:{format_listing(lines)}"
        )
