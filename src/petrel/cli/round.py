"""`petrel round`."""

from typing import get_args

import click

from petrel.cli.operator_support import (
    ROUND_NUMBER,
    Output,
    format_time,
    needs_confirmation,
    pass_operator_client,
    yes_option,
)
from petrel.client.operator import OperatorClient
from petrel.protocol.operator.rounds import BlockerCause, Pause, RoundReport

MAX_LISTED_SITES = 10
MAX_SHOWN_SITES = 100
"""For `round show`, whose --json has all."""

optional_round_argument = click.argument(
    "round_number", metavar="[ROUND]", type=ROUND_NUMBER, required=False
)


@click.group("round")
def round_group() -> None:
    """Show, close or abandon a round, or pause all rounds."""


@round_group.command("show")
@optional_round_argument
@pass_operator_client
def show_round(client: OperatorClient, round_number: int | None) -> Output:
    """Show a round's progress and its missing sites; by default the open round's.

    It lists up to 100 sites, and all with --json.
    """
    if round_number is None:
        round_number = client.get_current_round().round
    report = client.get_round(round_number)
    return report, format_round(report, max_listed_sites=MAX_SHOWN_SITES)


@round_group.command("close")
@optional_round_argument
@click.option(
    "--allow-empty",
    is_flag=True,
    help="Close even if a version without trusted labels would replace one that has some.",
)
@pass_operator_client
def close_round(client: OperatorClient, round_number: int | None, allow_empty: bool) -> Output:
    """Close the open round now, even before its window, if it has round.min_uploads uploads."""
    if round_number is None:
        round_number = client.get_current_round().round
    if not allow_empty and client.forecast_round(round_number).loses_all_labels:
        raise click.ClickException(
            f"round {round_number} stays open: on every finding, or on one class, no quorum of "
            "votes agrees, so a version without trusted labels would replace the latest one. "
            "Wait for the sites that `petrel round show` lists, or pass --allow-empty"
        )
    report = client.close_round(round_number)
    return report, format_round(report)


@round_group.command("abandon")
@click.argument("round_number", metavar="ROUND", type=ROUND_NUMBER)
@yes_option
@pass_operator_client
def abandon_round(client: OperatorClient, round_number: int) -> Output:
    """Discard an unpublished round and all its uploads. This cannot be undone."""
    if needs_confirmation():
        click.echo(format_round(client.get_round(round_number)))
        click.confirm(f"Discard round {round_number} and its saved uploads for ever?", abort=True)
    report = client.abandon_round(round_number)
    return report, format_round(report)


@round_group.command("skip-scan")
@click.argument("round_number", metavar="ROUND", type=ROUND_NUMBER)
@yes_option
@pass_operator_client
def skip_scan(client: OperatorClient, round_number: int) -> Output:
    """Publish without a round's collusion scan, if it keeps failing. Needs the cluster key."""
    if needs_confirmation():
        click.confirm(f"Leave any colluders of round {round_number} unlimited?", abort=True)
    client.skip_scan(round_number)
    return {"round": round_number}, f"The collusion scan of round {round_number} is skipped."


@round_group.command("pause")
@click.option("--reason", default="", help="Shown to other operators.")
@pass_operator_client
def pause_rounds(client: OperatorClient, reason: str) -> Output:
    """Close and publish no round until `petrel round resume`. Uploads are still saved."""
    pause = client.pause_rounds(reason)
    return pause, format_pause(pause)


@round_group.command("resume")
@click.option(
    "--publish-suspended",
    is_flag=True,
    help="Resume even if a closed round has the votes of sites that were suspended since.",
)
@click.option(
    "--override",
    "overrides",
    type=click.Choice(get_args(BlockerCause)),
    metavar="CAUSE",
    multiple=True,
    help="With --confirm-repeated: accept one cause that its refusal names. Repeatable.",
)
@click.option(
    "--confirm-repeated",
    is_flag=True,
    help="You have repeated the changes that a restore or a rollback undid. Needs the cluster key.",
)
@pass_operator_client
def resume_rounds(
    client: OperatorClient,
    publish_suspended: bool,
    overrides: tuple[BlockerCause, ...],
    confirm_repeated: bool,
) -> Output:
    """End a pause. If the open round's deadline has passed, it closes now."""
    if confirm_repeated:
        client.confirm_recovery(publish_suspended=publish_suspended, overrides=overrides)
    elif overrides:
        raise click.UsageError("--override needs --confirm-repeated")
    else:
        client.resume_rounds(publish_suspended=publish_suspended)
    return {"is_paused": False}, "Rounds close and are published again."


def format_pause(pause: Pause) -> str:
    reason = f" ({pause.reason})" if pause.reason else ""
    return (
        f"Paused by {pause.actor} since {format_time(pause.paused_at)}{reason}. "
        "No round closes or is published until "
        f"`petrel round resume{' --confirm-repeated' if pause.needs_confirmation else ''}`."
    )


def format_round(report: RoundReport, max_listed_sites: int = MAX_LISTED_SITES) -> str:
    uploads = str(report.upload_count)
    if report.enrolled_count is not None:
        uploads += f" of {report.enrolled_count} sites; at least {report.min_uploads} needed"
    if report.suspended_upload_count:
        uploads += f", without the {report.suspended_upload_count} of suspended sites"
    if report.awaits_screening:
        uploads += ", and fewer have passed screening"
    lines = [f"Round {report.round}: {report.state}", f"  Uploads    {uploads}"]
    for label, time in (
        ("Opened", report.opened_at),
        ("Deadline", report.deadline if report.state == "open" else None),
        ("Closed", report.closed_at),
        ("Published", report.published_at),
    ):
        if time:
            lines.append(f"  {label:<10} {format_time(time)}")
    if report.teacher_version:
        lines.append(f"  Version    {report.teacher_version}")
    if report.missing_sites:
        listed = report.missing_sites[:max_listed_sites]
        other_count = len(report.missing_sites) - len(listed)
        others = f" and {other_count} more" if other_count else ""
        lines.append(f"  Missing    {', '.join(listed)}{others}")
    if report.remedy:
        lines.append(f"  Remedy     {report.remedy}")
    return "\n".join(lines)
