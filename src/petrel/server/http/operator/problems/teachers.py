"""The problems of the published labels: alerts, retractions, group limits and gaps."""

import re
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from petrel.protocol.messages import Retraction
from petrel.protocol.operator.problems import ClusterProblem, Severity
from petrel.protocol.operator.status import ClusterStatus, FindingReport
from petrel.protocol.wording import (
    MAX_LISTED_NAMES,
    format_count,
    format_names,
)
from petrel.server.http.operator.enrolments import Enrolment
from petrel.server.publishing.site_categories import (
    SUSPENDED,
)

VOTE_REASONS = ("abstentions", "sparse_votes", "screening")


def find_teacher_problems(status: ClusterStatus, enrolment: Enrolment) -> Iterator[ClusterProblem]:
    next_findings = enrolment.findings
    if status.alerts:
        yield _describe_alerts(status)
    # The current rosters decide these gaps, whatever the latest version shows.
    blocked = [finding for finding in next_findings if finding.gap_reason == "roster"]
    small = [finding for finding in blocked if finding.roster_size]
    yield from _describe_gaps("roster", "warning", "Withheld until more sites are approved", small)
    # An empty roster is how an operator stops a finding's labels.
    empty = [finding for finding in blocked if not finding.roster_size]
    yield from _describe_gaps("empty_roster", "notice", "Withheld, with no approved site", empty)
    explained = {
        f.finding
        for f in status.findings
        if f.gap_reason == "suspensions" and f.coverage is not None
    }
    suspended = [
        f for f in next_findings if f.gap_reason == "suspensions" and f.finding not in explained
    ]
    yield from _describe_gaps("roster", "warning", "Withheld until sites are resumed", suspended)
    if (teacher := status.latest_teacher) is None:
        return
    published = {f.finding for f in status.findings if f.coverage}
    at_risk = [f for f in next_findings if f.gap_reason in VOTE_REASONS and f.finding in published]
    yield from _describe_gaps("at_risk", "warning", "Likely withheld in the next version", at_risk)
    yield from _describe_limited_groups(status.findings)
    yield from _describe_image_type_biases(status.findings)
    if retraction := teacher.find_retraction(teacher.parent_version or 0):
        yield _describe_retraction(retraction, teacher.version)
    blocked_names = {finding.finding for finding in blocked}
    gaps = [f for f in status.findings if f.gap_reason and f.finding not in blocked_names]
    resumed = enrolment.last_categories.list_findings(SUSPENDED)
    gaps = [_update_gap(gap, enrolment, gap.finding in resumed) for gap in gaps]
    withheld = [f for f in gaps if f.gap_reason and not f.coverage]
    partial = [f for f in gaps if f.gap_reason and f.coverage]
    suffix = f"in version {teacher.version}"
    yield from _describe_gaps("withheld", "warning", f"Withheld {suffix}", withheld)
    yield from _describe_gaps("partial", "notice", f"Partly withheld {suffix}", partial)
    if restored := [f.finding for f in gaps if not f.gap_reason]:
        yield ClusterProblem(
            "roster_restored",
            "notice",
            f"Withheld until the next version: {format_names(restored)}",
            ["The voters have changed since. They suffice if their votes pass screening."],
            "Check the next version.",
        )


def _update_gap(gap: FindingReport, enrolment: Enrolment, has_resumed_sites: bool) -> FindingReport:
    """Replace a cause that the operator has removed by the one that remains, if any."""
    predicted = next((each for each in enrolment.findings if each.finding == gap.finding), gap)
    has_new_roster = predicted.roster_size != gap.roster_size
    is_outdated = (
        gap.gap_reason == "roster"
        or (gap.gap_reason == "suspensions" and has_resumed_sites)
        or (gap.gap_reason in VOTE_REASONS and has_new_roster and not gap.coverage)
    )
    return replace(predicted, coverage=gap.coverage) if is_outdated else gap


def _describe_alerts(status: ClusterStatus) -> ClusterProblem:
    first_version = min(alert.version for alert in status.alerts)
    findings = list(dict.fromkeys(alert.finding for alert in status.alerts))
    details = [f"{alert.finding}: {alert.detail}" for alert in status.alerts[:MAX_LISTED_NAMES]]
    if others := status.alerts[MAX_LISTED_NAMES:]:
        names = ", ".join(dict.fromkeys(alert.finding for alert in others))
        details.append(f"An acceptance also ends the history's other alerts, on {names}.")
    commands = [] if status.pause else ["petrel round pause"]
    return ClusterProblem(
        "teacher_alert",
        "critical",
        f"The teacher may be wrong since version {first_version}: {format_names(findings)}",
        details,
        f"If the change is expected, run `petrel teacher accept {status.latest_version}`. "
        f"Otherwise {'pause, ' if commands else ''}retract, and keep the sites that caused it "
        "suspended, as in docs/incidents.md.",
        [*commands, f"petrel teacher retract {first_version} --reason REASON"],
    )


def _describe_retraction(retraction: Retraction, version: int) -> ClusterProblem:
    first, last = retraction.first_version, retraction.last_version
    restored = retraction.restored_version
    return ClusterProblem(
        "retraction",
        "notice" if restored else "warning",
        f"Version {first} is retracted"
        if first == last
        else f"Versions {first} to {last} are retracted",
        [
            f"Reason: {retraction.reason}",
            f"Version {version} has the labels of version {restored}."
            if restored
            else f"Version {version} withholds every label.",
        ],
        "Sites are told at their next download. Check the next version.",
        ["petrel teacher list"],
    )


def _describe_limited_groups(findings: Sequence[FindingReport]) -> Iterator[ClusterProblem]:
    """Correlated groups are no problem: most networks have sites that share a model."""
    details = [
        f"{finding.finding}: {group.site_count} sites move together on "
        + (f"about {group.image_count:,}" if group.image_count else "some")
        + f" images. The limit lasts until round {group.last_round}."
        for finding in findings
        for group in finding.limited_groups
        if group.last_round is not None
    ]
    if details:
        yield ClusterProblem(
            "limited_groups",
            "notice",
            f"The joint influence of {format_count(len(details), 'group')} of sites is limited",
            details[:MAX_LISTED_NAMES],
            "Nothing needs action. Their votes count wherever they do not move together, and "
            "honest specialists form such groups as colluders do.",
        )


def _describe_image_type_biases(findings: Sequence[FindingReport]) -> Iterator[ClusterProblem]:
    if names := [finding.finding for finding in findings if finding.has_image_type_bias]:
        yield ClusterProblem(
            "image_type_bias",
            "notice",
            "Sites disagree on the level of images that only some of them score",
            names[:MAX_LISTED_NAMES],
            "Those labels follow most of their voters, but the sites that also score other images "
            "differ from them by over 1.5 logits. The uploads cannot show which side is right, so "
            "compare the labels of each image type with known diagnoses.",
        )


def _describe_gaps(
    key: str, severity: Severity, title: str, findings: Sequence[FindingReport]
) -> Iterator[ClusterProblem]:
    """Yield one problem for each gap reason, with the remedies of its listed findings."""
    for reason in dict.fromkeys(finding.gap_reason for finding in findings):
        members = [finding for finding in findings if finding.gap_reason == reason]
        listed = members[:MAX_LISTED_NAMES]
        sentences = (s for f in listed for s in re.split(r"(?<=\.) ", f.gap_remedy or ""))
        yield ClusterProblem(
            f"{key}:{reason}",
            severity,
            f"{title}: {format_names([finding.finding for finding in members])}",
            [f"{finding.finding}: {finding.gap_detail}" for finding in listed],
            " ".join(dict.fromkeys(sentences)),
        )
