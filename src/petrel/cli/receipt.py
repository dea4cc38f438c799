"""`petrel receipt`."""

from pathlib import Path
from typing import BinaryIO

import click

from petrel.cli.options import credentials_option, json_option, print_json
from petrel.protocol.credentials import read_credentials
from petrel.protocol.errors import VerificationError
from petrel.protocol.messages import Receipt
from petrel.protocol.signatures import decode_signed

MAX_RECEIPT_BYTES = 2**16


@click.group()
def receipt() -> None:
    """The signed proof that an upload was saved."""


@receipt.command()
@click.argument("file", type=click.File("rb"))
@credentials_option
@json_option
def verify(file: BinaryIO, credentials_path: Path, as_json: bool) -> None:
    """Check offline that the cluster signed FILE, the output of `petrel upload --json`.

    Any credentials of the cluster will do. Exit status: 0 genuine, 1 not.
    """
    public_keys = read_credentials(credentials_path).signing_public_keys
    try:
        verified = decode_signed(file.read(MAX_RECEIPT_BYTES), Receipt, public_keys)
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
