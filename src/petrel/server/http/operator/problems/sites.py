"""The problems of sites. A correlated group is none: honest sites that share a model form one."""

import shlex
from collections.abc import Iterator, Sequence

from petrel.protocol.operator.problems import ClusterProblem
from petrel.protocol.operator.status import ClusterStatus
from petrel.protocol.sparse_votes import (
    SPARSE_CAUSE,
)
from petrel.protocol.wording import (
    MAX_LISTED_NAMES,
    format_count,
    format_names,
)
from petrel.server.history.quality import is_replacement
from petrel.server.http.operator.enrolments import Enrolment
from petrel.server.publishing.site_categories import (
    COUNTED_CATEGORIES,
    SPARSE,
)


def find_site_problems(status: ClusterStatus, enrolment: Enrolment) -> Iterator[ClusterProblem]:
    table, teacher = enrolment.last_categories, status.latest_teacher
    uncorrelated = table.list_findings("uncorrelated")
    # If the consensus may be wrong, a disagreement with it is no evidence against a site.
    alerted = {alert.finding for alert in status.alerts}
    doubted = [f for f in uncorrelated if f in alerted or (teacher and is_replacement(teacher))]
    yield from _describe_disagreement(enrolment, doubted)
    ignored = table.list_site_names(["uncorrelated"], {*uncorrelated} - {*doubted})
    explained = {each.finding for each in status.findings if each.gap_reason == "sparse_votes"}
    sparse = [finding for finding in table.list_findings(SPARSE) if finding not in explained]
    if names := sorted(table.list_site_names([SPARSE], sparse)):
        yield ClusterProblem(
            "sparse_sites",
            "notice",
            f"Too few images are scored by {format_count(len(names), 'site')}",
            [format_names(names), f"{format_names(sparse)}: {SPARSE_CAUSE}"],
            "Their receipts say so. Ask them to score more images, if the finding applies to more.",
            [_format_command("petrel site categories", names)],
        )
    if names := sorted({*ignored, *table.list_site_names(["constant"], table.findings)}):
        yield ClusterProblem(
            "ignored_sites",
            "notice",
            f"Some votes of {format_count(len(names), 'site')} are ignored",
            [format_names(names), "Their scores do not vary, or do not follow the consensus."],
            "If it lasts, ask each site to run `petrel report` and `petrel validate`.",
            [_format_command("petrel site categories", names)],
        )
    if names := [site.name for site in enrolment.sites if site.state == "suspended"]:
        yield ClusterProblem(
            "suspended_sites",
            "notice",
            f"{format_count(len(names), 'site')} {'is' if len(names) == 1 else 'are'} suspended",
            [format_names(names), "Their votes are ignored in rounds that close from now on."],
            "Resume each site once its uploads are correct.",
            [_format_command("petrel site resume", names)],
        )
    if names := enrolment.outdated_site_names:
        yield ClusterProblem(
            "outdated_sites",
            "notice",
            f"The new proxy set is not scored by {format_count(len(names), 'site')}",
            [format_names(names), "They abstain on its added images and findings."],
            "Ask each site to score `petrel proxy-set export --newest`, and to upload with that "
            "set's --proxy-set-id.",
        )


def _describe_disagreement(enrolment: Enrolment, findings: list[str]) -> Iterator[ClusterProblem]:
    table, details = enrolment.last_categories, []
    for finding in findings:
        if counted := table.list_site_names(COUNTED_CATEGORIES, [finding]):
            ignored = table.list_site_names(["uncorrelated"], [finding])
            details.append(
                f"{finding}: the labels came from {format_count(len(counted), 'site')} "
                f"({format_names(counted)}), against {len(ignored)} whose votes were ignored "
                f"({format_names(ignored)})."
            )
    if details:
        yield ClusterProblem(
            "disagreeing_sites",
            "notice",
            "The sites disagree on labels that may be wrong",
            details[:MAX_LISTED_NAMES],
            "If the labels are wrong, the cause is among the counted sites, and the ignored ones "
            "may be right. Check both sides before you suspend any site.",
            ["petrel site categories"],
        )


def _format_command(command: str, names: Sequence[str]) -> str:
    return f"{command} {shlex.join(names)}"
