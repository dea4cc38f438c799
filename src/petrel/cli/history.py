"""`petrel teacher history`, `petrel teacher accept` and `petrel site history`."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from statistics import fmean

import click
from msgspec.structs import replace

from petrel.cli.operator_support import (
    ROUND_NUMBER,
    Output,
    format_table,
    format_time,
    pass_operator_client,
)
from petrel.client.operator import OperatorClient
from petrel.protocol.names import resolve_names
from petrel.protocol.operator.history import SiteHistory, TeacherAlert, VersionSummary

SHOWN_OUTCOME_COUNT = 24
CLASS_SCORE_FIELDS = {"Accuracy": "accuracy", "Grade error": "mean_grade_error"}


@click.command("history")
@click.option("--count", type=ROUND_NUMBER, default=24, show_default=True)
@click.option("--finding", help="Default: the largest change and drift, and the mean of the rest.")
@pass_operator_client
def show_version_history(client: OperatorClient, count: int, finding: str | None) -> Output:
    """Show each version's uploads, durations, coverage, change, scores and privacy loss."""
    history = client.get_version_history(count)
    if not history.versions:
        return history, "No version is recorded yet."
    if finding is not None:
        versions = [
            replace(version, findings=[f for f in version.findings if f.finding == finding])
            for version in history.versions
        ]
        if not any(version.findings for version in versions):
            raise click.BadParameter(f"no listed version has {finding!r}", param_hint="--finding")
        history = replace(history, versions=versions)
    headers = ["Version", "Published", "Uploads", "Round s", "Publish s", "Coverage", "Change"]
    headers += ["Drift", "AUROC", "AP", "Epsilon", ""]
    rows = list(map(_format_version, history.versions))
    for header, field in CLASS_SCORE_FIELDS.items():
        scores = [_format_figure([getattr(version, field)], max) for version in history.versions]
        if any(scores):
            headers.insert(-2, header)
            rows = [[*row[:-2], score, *row[-2:]] for row, score in zip(rows, scores, strict=True)]
    lines = [format_table(headers, rows)]
    lines += map(format_alert, history.alerts)
    return history, "\n".join(lines)


@click.command("accept")
@click.argument("version", type=ROUND_NUMBER)
@pass_operator_client
def accept_teacher(client: OperatorClient, version: int) -> Output:
    """End the alerts, and measure drift from VERSION, the last of `petrel teacher history`."""
    client.accept_teacher(version)
    return {"version": version}, f"The alerts have ended, and version {version} is the baseline."


@click.command("history")
@click.argument("names", metavar="[NAME]...", nargs=-1)
@pass_operator_client
def show_site_history(client: OperatorClient, names: tuple[str, ...]) -> Output:
    """Show each site's participation, and since when its votes are ignored or down-weighted."""
    histories = client.get_site_histories()
    names = resolve_names(names, [site.name for site in histories.sites])
    if unknown := set(names) - {site.name for site in histories.sites}:
        raise click.ClickException(f"no recorded round has a site named {min(unknown)!r}")
    if histories.last_round is None:
        return histories, "No round is recorded yet."
    sites = [site for site in histories.sites if not names or site.name in names]
    headers = ["Site", "Uploads", "Last upload", "Recent rounds", "Votes"]
    return replace(histories, sites=sites), (
        f"{format_table(headers, map(_format_site, sites))}\n"
        "c counted, d down-weighted, p partly ignored, i ignored, m missed; the newest is last."
    )


def format_alert(alert: TeacherAlert) -> str:
    return f"Alert on {alert.finding}, since version {alert.version}: {alert.detail}"


def _format_version(version: VersionSummary) -> list[object]:
    findings = version.findings
    return [
        version.version,
        format_time(version.published_at),
        version.upload_count,
        _format_figure([version.round_seconds], max, ".0f"),
        _format_figure([version.publication_seconds], max, ".1f"),
        _format_figure((finding.coverage for finding in findings), fmean, ".1%"),
        _format_figure((finding.change for finding in findings), max),
        _format_figure((finding.drift for finding in findings), max),
        _format_figure((finding.auroc for finding in findings), fmean),
        _format_figure((finding.average_precision for finding in findings), fmean),
        f"{version.epsilon:.1f}",
        "retracted" if version.is_retracted else "",
    ]


def _format_figure(
    values: Iterable[float | None], combine: Callable[[list[float]], float], spec: str = ".3f"
) -> str | None:
    known = [value for value in values if value is not None]
    return format(combine(known), spec) if known else None


def _format_site(site: SiteHistory) -> list[object]:
    findings = defaultdict(list)
    for span in site.spans:
        effect = span.effect.replace("_", "-")
        findings[f"{effect} since round {span.since_round} ({span.category})"].append(span.finding)
    return [
        site.name,
        f"{site.upload_count} of {site.round_count}",
        site.last_upload_round,
        site.recent_outcomes[-SHOWN_OUTCOME_COUNT:],
        "\n".join(f"{text}: {', '.join(names)}" for text, names in findings.items()),
    ]
