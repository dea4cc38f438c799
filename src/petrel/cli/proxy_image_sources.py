"""`petrel proxy-set create` and `set-images`, which the site distribution does not have."""

import hashlib
from contextlib import closing, suppress
from datetime import timedelta
from pathlib import Path

import click

from petrel.cli.client_support import ProgressPrinter
from petrel.cli.operator_support import Output, pass_operator_client
from petrel.cli.options import json_option, print_json
from petrel.cli.paths import LocalPath
from petrel.client.images.directory import fetch_signed_index
from petrel.client.images.files import ImageError, format_listing
from petrel.client.images.index import INDEX_FILE_NAME, decode_index
from petrel.client.images.static_server import StaticServer
from petrel.client.operator import OperatorClient
from petrel.protocol.errors import PetrelError, VerificationError
from petrel.protocol.proxy_images import SignedIndex
from petrel.provisioning.cluster_directory import read_authorities
from petrel.provisioning.image_shards import TABLE_FILE_NAME, pack_images


@click.command()
@click.argument("image_directory", type=LocalPath(exists=True, file_okay=False))
@click.option(
    "--finding", "findings", metavar="NAME", multiple=True, required=True, help="Repeatable."
)
@click.option(
    "--output-directory",
    type=LocalPath(file_okay=False),
    required=True,
    help="Gets proxy-set.csv, index.json and the tar shards.",
)
@click.option(
    "--modality",
    "modalities",
    metavar="CODE",
    multiple=True,
    help="An allowed DICOM modality. Repeatable.  [default: any single one]",
)
@json_option
def create(
    image_directory: Path,
    findings: tuple[str, ...],
    output_directory: Path,
    modalities: tuple[str, ...],
    as_json: bool,
) -> None:
    """Pack PNG, JPEG and DICOM files for a static server, offline. For operators.

    The image IDs are the relative paths. The files are packed unchanged, so they must already be
    de-identified. A repetition continues an interrupted run, rewrites only changed shards, and
    keeps each image in its row.
    """
    click.echo(f"Listing {image_directory}.", err=True)
    on_progress = ProgressPrinter("Packed", "images")
    report = pack_images(image_directory, findings, output_directory, modalities, on_progress)
    if as_json:
        print_json(report)
        return
    if skipped_names := list(map(repr, report.skipped_files)):
        click.echo(
            f"Skipped other files and system directories:{format_listing(skipped_names)}", err=True
        )
    click.echo(
        f"Packed {report.image_count:,} images of {report.byte_count:,} bytes. Pass "
        f"{output_directory / TABLE_FILE_NAME} to `petrel cluster init --proxy-set` or `petrel "
        f"proxy-set update`. Then publish {output_directory} on a static server, and run `petrel "
        "proxy-set set-images`."
    )


@click.command("set-images")
@click.argument("directory", type=LocalPath(exists=True, file_okay=False))
@click.option("--url", required=True, help="The address of DIRECTORY on a static server.")
@pass_operator_client
def set_images(client: OperatorClient, directory: Path, url: str) -> Output:
    """Sign the index that `petrel proxy-set create` wrote, and its address. For operators.

    It must have every image of the newest proxy set. This needs the cluster key.
    """
    server = StaticServer(url, client.transport.tls_context, retry_seconds=0)
    authority = read_authorities(client.get_cluster_directory()).public
    signed = client.set_proxy_images(authority.sign_index(_describe_index(client, directory, url)))
    try:
        with closing(server):
            server.download_index(signed)
    except PetrelError as error:
        click.echo(f"Warning: this machine cannot fetch the index: {error}", err=True)
    return signed, (
        f"Signed the digests of {signed.image_count:,} images at {url}. Sites get them with "
        "`petrel proxy-set fetch DIRECTORY`."
    )


def _describe_index(client: OperatorClient, directory: Path, url: str) -> SignedIndex:
    """Return the unsigned statement. It is later than the cluster's, whatever the clocks say.

    Sites keep the latest statement, even one that a restore lost, so the local clock is unused.
    """
    path = directory / INDEX_FILE_NAME
    try:
        content = path.read_bytes()
    except OSError as error:
        raise ImageError(f"cannot read {path}: {error.strerror}") from error
    sizes = {image.image_id: image.size for image in decode_index(content).iterate_images()}
    if absent_ids := [each for each in client.download_proxy_set().image_ids if each not in sizes]:
        raise ImageError(
            f"{path} lacks these images of the newest proxy set; to withdraw them, first run "
            f"`petrel proxy-set update`:{format_listing(absent_ids)}"
        )
    signed_at = client.get_current_round().server_time
    with suppress(VerificationError):
        if previous := fetch_signed_index(client.transport):
            signed_at = max(signed_at, previous.signed_at + timedelta(seconds=1))
    digest = hashlib.sha256(content).hexdigest()
    return SignedIndex(url, digest, len(content), len(sizes), sum(sizes.values()), signed_at)
