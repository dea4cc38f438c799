"""`petrel check`."""

from pathlib import Path

import click

from petrel.cli.client_support import pass_client
from petrel.cli.options import print_json
from petrel.cli.paths import LocalPath
from petrel.client.preflight import run_preflight
from petrel.client.site import Client


@click.command()
@click.option(
    "--proxy-images",
    "image_directory",
    type=LocalPath(file_okay=False),
    help="The directory of the images.  [default: that of the last `petrel proxy-set fetch`]",
)
@pass_client(retry_seconds=5)
def check(client: Client, image_directory: Path | None, as_json: bool) -> None:
    """Test DNS, the proxy, TLS and the token on every endpoint, then the proxy set and its images.

    Also show the signed privacy settings, and the disk space and time that the images need.

    Exit status: 0 if the site can take part through at least one endpoint, else 1.
    """
    results = run_preflight(client, image_directory)
    is_ready = all(result.status != "failed" for result in results)
    if as_json:
        print_json({"is_ready": is_ready, "checks": results})
    else:
        heading = ""
        for result in results:
            if heading != (heading := result.endpoint or "Cluster"):
                click.echo(heading)
            prefix = f"  {result.status:8} {result.name:12} "
            click.echo(prefix + result.detail.replace("\n", "\n" + " " * len(prefix)))
        click.echo("Ready to take part." if is_ready else "Not ready to take part.")
    if not is_ready:
        raise SystemExit(1)
