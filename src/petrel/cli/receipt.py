"""`petrel receipt`."""

from typing import BinaryIO

import click

from petrel.cli.client_support import pass_client
from petrel.cli.options import print_json
from petrel.client.site import Client
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Receipt

MAX_RECEIPT_BYTES = 2**16


@click.group()
def receipt() -> None:
    """The signed proof that an upload was saved."""


@receipt.command()
@click.argument("file", type=click.File("rb"))
@pass_client()
def verify(client: Client, file: BinaryIO, as_json: bool) -> None:
    """Check that the cluster signed FILE, the output of `petrel upload --json`.

    Any credentials of the cluster will do. The cluster is asked only for a signing key that the
    state directory does not know. Exit status: 0 genuine, 1 not.
    """
    try:
        verified = client.verify_receipt(file.read(MAX_RECEIPT_BYTES))
    except VerificationError as error:
        if as_json:
            print_json({"is_valid": False, "detail": str(error)})
        raise
    if as_json:
        print_json({"is_valid": True, "receipt": verified})
    else:
        click.echo(f"The signature is valid. {format_receipt(verified)}")


def format_receipt(receipt: Receipt) -> str:
    return (
        f"Saved in round {receipt.round} for {receipt.site}.\n"
        f"  saved at         {receipt.saved_at:%Y-%m-%d %H:%M:%S %Z}\n"
        f"  sha256           {receipt.sha256}\n"
        f"  idempotency key  {receipt.idempotency_key}"
    )
