"""`petrel teacher`."""

from collections.abc import Iterable
from statistics import fmean

import click

from petrel.cli.forks import acknowledge_fork, dismiss_fork
from petrel.cli.history import accept_teacher, show_version_history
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
from petrel.protocol.messages import Retraction
from petrel.protocol.operator.teachers import MAX_LISTED_VERSIONS, PruneResult


@click.group()
def teacher() -> None:
    """Review, retract or delete teacher versions."""


teacher.add_command(acknowledge_fork)
teacher.add_command(dismiss_fork)
teacher.add_command(show_version_history)
teacher.add_command(accept_teacher)


@teacher.command("list")
@click.option("--count", type=click.IntRange(1, MAX_LISTED_VERSIONS), default=24, show_default=True)
@pass_operator_client
def list_teachers(client: OperatorClient, count: int) -> Output:
    """List the newest versions."""
    manifests = client.list_teachers(count)
    # Each manifest lists only the last retractions.
    retractions = dict.fromkeys(each for manifest in manifests for each in manifest.retractions)
    rows = [
        (
            manifest.version,
            manifest.round,
            format_time(manifest.published_at),
            f"{fmean(manifest.coverage):.1%}",
            manifest.sha256[:16],
            _describe_retraction(retractions, manifest.version),
        )
        for manifest in manifests
    ]
    headers = ["Version", "Round", "Published", "Coverage", "SHA-256", "Retracted"]
    return manifests, format_table(headers, rows)


def _describe_retraction(retractions: Iterable[Retraction], version: int) -> str:
    covering = (each for each in retractions if each.first_version <= version <= each.last_version)
    return next((f"yes: {retraction.reason}" for retraction in covering), "")


@teacher.command("retract")
@click.argument("version", type=ROUND_NUMBER)
@click.option("--reason", required=True, help="One line, which every site can read.")
@yes_option
@pass_operator_client
def retract_teachers(client: OperatorClient, version: int, reason: str) -> Output:
    """Retract VERSION and all later ones, and publish the one before it under a new number.

    First run `petrel round pause` and suspend the sites at fault, or they repeat the damage.
    """
    if needs_confirmation():
        click.confirm(f"Retract version {version} and all later ones?", abort=True)
    latest = client.retract_teachers(version, reason)
    *_, retraction = (r for r in latest.retractions if r.first_version <= version <= r.last_version)
    restored = retraction.restored_version
    labels = f"the labels of version {restored}" if restored else "no labels"
    text = (
        f"Versions {retraction.first_version} to {retraction.last_version} are retracted, and "
        f"their successor has {labels}. The latest version is {latest.version}."
    )
    if restored and any(
        each.restored_version == restored and each.last_version < retraction.first_version
        for each in latest.retractions
    ):
        text += (
            f"\nThe retracted versions include a replacement with the same labels. If those are "
            f"wrong too, run `petrel teacher retract {restored} --reason=REASON`."
        )
    return latest, text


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
        # Version numbers can have gaps.
        kept = client.list_teachers(kept_count or 1)
        first_kept = kept[0].version if len(kept) == kept_count else 1
    if first_kept <= 1:
        return PruneResult(1), "No version is old enough; nothing was pruned."
    if needs_confirmation():
        click.confirm(f"Delete the labels of versions 1 to {first_kept - 1} for ever?", abort=True)
    result = client.prune_teachers(first_kept)
    text = f"The versions before {result.first_kept_version} are pruned."
    if result.first_kept_version < first_kept:
        text += (
            f" Versions {result.first_kept_version} to {first_kept - 1} stay: a restore has lost a "
            f"file, so the labels of version {first_kept} are computed from them."
        )
    return result, text
