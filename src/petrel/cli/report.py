"""`petrel report`."""

import click

from petrel.cli.client_support import pass_client
from petrel.cli.options import print_json
from petrel.client.site import Client
from petrel.client.site_report import format_problem
from petrel.protocol.messages import Receipt


@click.command()
@click.option(
    "--count",
    "round_count",
    type=click.IntRange(0, 2**31),
    default=24,
    show_default=True,
    help="List the receipts of this many rounds.",
)
@pass_client()
def report(client: Client, round_count: int, as_json: bool) -> None:
    """Show this site's receipts, and any lasting problem with its uploads.

    A problem appears once three uploads in a row disagree with their teachers, and ends with the
    first that agrees.
    """
    result = client.get_report(round_count)
    if as_json:
        print_json(result)
        return
    if round_count:
        click.echo(
            f"{result.site} has {len(result.receipts)} receipts in rounds {result.first_round} to "
            f"{result.last_round}."
        )
    for receipt in result.receipts:
        click.echo(_format_row(receipt))
    for problem in result.problems:
        click.echo(f"Problem: {format_problem(problem)}")
    if not result.problems:
        click.echo("No lasting problem is known. Findings without trusted labels are not checked.")


def _format_row(receipt: Receipt) -> str:
    outcome = (
        f"version {receipt.teacher_version}" if receipt.teacher_version else receipt.round_state
    )
    return (
        f"  round {receipt.round:<6} {receipt.saved_at:%Y-%m-%d %H:%M:%S %Z}  "
        f"sha256 {receipt.sha256[:16]}  {outcome}"
    )
