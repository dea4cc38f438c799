"""`petrel teacher`."""

from statistics import fmean

import click

from petrel.cli.operator_support import (
    ROUND_NUMBER,
    Output,
    format_table,
    format_time,
    needs_confirmation,
    pass_operator_client,
    yes_option,
)
from petrel.client.operator import OperatorClient
from petrel.protocol.admin_messages import MAX_LISTED_VERSIONS, PruneResult


@click.group()
def teacher() -> None:
    """List teacher versions, or delete old ones."""


@teacher.command("list")
@click.option("--count", type=click.IntRange(1, MAX_LISTED_VERSIONS), default=24, show_default=True)
@pass_operator_client
def list_teachers(client: OperatorClient, count: int) -> Output:
    """List the newest versions."""
    manifests = client.list_teachers(count)
    rows = [
        (
            manifest.version,
            manifest.round,
            format_time(manifest.published_at),
            f"{fmean(manifest.coverage):.1%}",
            manifest.sha256[:16],
        )
        for manifest in manifests
    ]
    return manifests, format_table(["Version", "Round", "Published", "Coverage", "SHA-256"], rows)


@teacher.command("prune")
@click.option("--keep", "kept_count", type=ROUND_NUMBER, help="Keep this many newest versions.")
@click.option("--before", "first_kept", type=ROUND_NUMBER, help="Keep this and later versions.")
@yes_option
@pass_operator_client
def prune_teachers(
    client: OperatorClient, kept_count: int | None, first_kept: int | None
) -> Output:
    """Delete the labels of old versions, which cannot be recomputed. Manifests are kept."""
    if (kept_count is None) == (first_kept is None):
        raise click.UsageError("expected exactly one of --keep and --before")
    if first_kept is None:
        latest_version = max((manifest.version for manifest in client.list_teachers(1)), default=0)
        first_kept = latest_version - (kept_count or 1) + 1
    if first_kept <= 1:
        return PruneResult(1), "No version is old enough; nothing was pruned."
    if needs_confirmation():
        click.confirm(f"Delete the labels of versions 1 to {first_kept - 1} for ever?", abort=True)
    result = client.prune_teachers(first_kept)
    return result, f"The versions before {result.first_kept_version} are pruned."
