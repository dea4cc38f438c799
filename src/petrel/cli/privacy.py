"""`petrel privacy`."""

import click
import msgspec

from petrel.cli.operator_support import Output, format_table, pass_operator_client
from petrel.client.operator import OperatorClient
from petrel.protocol.accounting import (
    DEFAULT_DELTA,
    TierLoss,
    build_privacy_report,
    compute_epsilon,
    describe_lost_privacy,
    format_guess_accuracy,
    project_privacy,
)
from petrel.protocol.aggregation_settings import AggregationSettings
from petrel.protocol.settings import Settings, override_settings

SCOPE = (
    "These bounds cover one score of one site, outside the secret pool and the reference images.\n"
    "They do not cover a whole upload, a model, participation or a patient; see docs/privacy.md."
)
PROJECTED_VERSION_COUNTS = (1, 24, 168, 720)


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
    document, text = _report_own_loss(client, delta)
    others = {task.name: task.cumulative_rho for task in client.list_overlapping_tasks()}
    lost = client.list_lost_tasks()
    if others or lost:
        rho = document.get("cumulative_rho", 0) + document.get("unconfirmed_rho", 0)
        rho += sum((others | lost).values())
        names, epsilon = [*others, *lost], compute_epsilon(rho, delta)
        document["shared"] = {"tasks": names, "cumulative_rho": rho, "cumulative_epsilon": epsilon}
        text += "\n\n"
        if others:
            text += f"This task shares images and findings with {', '.join(others)}. "
        if lost:
            text += f"The lost tasks may have had this task's images: {', '.join(lost)}. "
        text += (
            "The losses of a score that a site sends to all of them add up to an epsilon of "
            f"{epsilon:,.2f}."
        )
    return document, text


def _report_own_loss(client: OperatorClient, delta: float) -> Output:
    manifests = client.list_teachers(1)
    current = client.get_privacy_report()
    if current is None:
        return {"version": None}, "No version is published yet, so no privacy is lost."
    # No manifest has the loss of a lost history until the next publication.
    rho, version = current.cumulative_rho, manifests[0].version if manifests else None
    if manifests:
        ledger = msgspec.structs.replace(manifests[0].privacy, cumulative_rho=rho)
    else:
        settings = override_settings(Settings(), client.get_settings().values)
        ledger = describe_lost_privacy(settings.aggregation, rho)
    scope = f"up to version {version}" if version else "in the versions that the cluster has lost"
    if unconfirmed_rho := current.unconfirmed_rho:
        scope += f", including a rho of {unconfirmed_rho:,.1f} for a fork that is not acknowledged"
    ledger = msgspec.structs.replace(ledger, unconfirmed_rho=unconfirmed_rho)
    report = build_privacy_report(ledger, delta)
    rows = [
        (
            _describe_labels(tier),
            f"{tier.update_epsilon:,.2f}",
            f"{tier.first_release_epsilon:,.2f}",
            f"{tier.cumulative_epsilon:,.2f}",
            format_guess_accuracy(tier),
        )
        for tier in report.tiers
    ]
    headers = ["Holds for", "One update", "First release", "All versions", "Best guess"]
    class_count = client.get_settings().values.get("aggregation.class_count")
    subject = f"one prediction of {class_count} classes" if class_count else "one value"
    text = (
        f"Epsilon of {subject} at delta = {delta:g}, {scope}\n\n"
        f"{format_table(headers, rows)}\n\n"
        "Best guess: how often a reader of all versions tells two values apart; 50% is chance.\n"
        f"{SCOPE}"
    )
    return {"version": version, **msgspec.to_builtins(report)}, text


def describe_expected_privacy(settings: AggregationSettings, site_count: int) -> str:
    """Say in plain words what `settings` will give a network of `site_count` sites."""
    columns = [
        build_privacy_report(project_privacy(settings, count)).tiers
        for count in PROJECTED_VERSION_COUNTS
    ]
    rows = [
        (_describe_labels(tiers[0]), *map(format_guess_accuracy, tiers))
        for tiers in zip(*columns, strict=True)
        if tiers[0].min_kept_votes <= site_count
    ]
    subject = " (a score is a whole distribution)" if settings.has_classes else " and finding"
    headers = ["Versions published", *map(str, PROJECTED_VERSION_COUNTS)]
    return (
        f"Privacy: each label combines at least {settings.min_contributors} sites, and has noise "
        f"(noise_sigma_logits = {settings.noise_sigma_logits:g}).\n"
        "Suppose that someone knows all other scores, and guesses which of two scores a site\n"
        f"gave for one image{subject}. A blind guess is right 50% of the time. With the\n"
        "published labels, it is right at most:\n\n"
        f"{format_table(headers, rows)}\n\n{SCOPE}"
    )


def _describe_labels(tier: TierLoss) -> str:
    count = tier.min_kept_votes
    return f"{count} or more counted votes" if count > 1 else "every label"
