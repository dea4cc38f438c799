"""`petrel privacy`."""

import click
import msgspec

from petrel.cli.operator_support import Output, format_table, pass_operator_client
from petrel.client.operator import OperatorClient
from petrel.protocol.accounting import DEFAULT_DELTA, build_privacy_report

SCOPE = (
    "These bounds cover one value of one site, outside the secret pool. They do not cover a whole\n"
    "upload, a model, participation or a patient; see docs/privacy.md."
)


@click.group()
def privacy() -> None:
    """Report the privacy loss of the published versions."""


@privacy.command("report")
@click.option("--delta", type=float, default=DEFAULT_DELTA, show_default=True)
@pass_operator_client
def report_privacy(client: OperatorClient, delta: float) -> Output:
    """Show the epsilon of one site's score for one image and finding, up to the latest version."""
    if not 0 < delta < 1:
        raise click.UsageError(f"--delta is {delta}; expected a value in (0, 1)")
    manifests = client.list_teachers(1)
    if not manifests:
        return {"version": None}, "No version is published yet, so no privacy is lost."
    report = build_privacy_report(manifests[0].privacy, delta)
    rows = [
        (
            f"{tier.min_kept_votes} or more counted votes" if index else "every label",
            f"{tier.update_epsilon:,.2f}",
            f"{tier.first_release_epsilon:,.2f}",
            f"{tier.cumulative_epsilon:,.2f}",
            f"{tier.max_guess_accuracy:.1%}",
        )
        for index, tier in enumerate(report.tiers)
    ]
    headers = ["Holds for", "One update", "First release", "All versions", "Best guess"]
    text = (
        f"Epsilon of one value at delta = {delta:g}, up to version {manifests[0].version}\n\n"
        f"{format_table(headers, rows)}\n\n"
        "Best guess: how often a reader of all versions tells two values apart; 50% is chance.\n"
        f"{SCOPE}"
    )
    return {"version": manifests[0].version, **msgspec.to_builtins(report)}, text
