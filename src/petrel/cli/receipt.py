"""`petrel receipt`."""

from pathlib import Path

import click

from petrel.cli.client_support import pass_client
from petrel.cli.options import print_json
from petrel.cli.paths import LocalPath
from petrel.client.site import Client
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Receipt
from petrel.protocol.tasks import DEFAULT_TASK

MAX_RECEIPT_BYTES = 2**16


@click.group()
def receipt() -> None:
    """The signed proof that an upload was saved."""


@receipt.command()
@click.argument("file", type=LocalPath(exists=True, dir_okay=False, allow_dash=True))
@pass_client()
def verify(client: Client, file: Path, as_json: bool) -> None:
    """Check that the cluster signed FILE, the output of `petrel upload --json`.

    Any credentials of the cluster will do. The cluster is asked only for a signing key that the
    state directory does not know. Exit status: 0 genuine, 1 not.
    """
    with click.open_file(file, "rb") as stream:
        document = stream.read(MAX_RECEIPT_BYTES)
    try:
        verified = client.verify_receipt(document)
    except VerificationError as error:
        if as_json:
            print_json({"is_valid": False, "detail": str(error)})
        raise
    if as_json:
        print_json({"is_valid": True, "receipt": verified})
    else:
        click.echo(f"The signature is valid. {format_receipt(verified)}")


def format_receipt(receipt: Receipt) -> str:
    task = "" if receipt.task == DEFAULT_TASK else f" of the task {receipt.task}"
    return (
        f"Saved in round {receipt.round}{task} for {receipt.site}.\n"
        f"  saved at         {receipt.saved_at:%Y-%m-%d %H:%M:%S %Z}\n"
        f"  sha256           {receipt.sha256}\n"
        f"  idempotency key  {receipt.idempotency_key}"
    ) + (f"\n  warning          {receipt.warning}" if receipt.warning else "")
