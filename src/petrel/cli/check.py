"""`petrel check`."""

import click

from petrel.cli.client_support import pass_client
from petrel.cli.options import print_json
from petrel.client.preflight import run_preflight
from petrel.client.site import Client


@click.command()
@pass_client(retry_seconds=5)
def check(client: Client, as_json: bool) -> None:
    """Test DNS, the proxy, TLS and the token on every endpoint, then the proxy set.

    Also show the signed privacy settings of the current round.

    Exit status: 0 if the site can take part through at least one endpoint, else 1.
    """
    results = run_preflight(client)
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
