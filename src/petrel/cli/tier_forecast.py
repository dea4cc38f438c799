"""Tells the operator, at enrolment, which findings will not have trusted labels, and the remedy."""

from collections.abc import Sequence

from petrel.client.operator import OperatorClient
from petrel.protocol.operator.status import FindingReport


def describe_tiers(client: OperatorClient) -> str:
    """Return paragraphs to append to a command's output; none if every finding can be trusted."""
    min_contributors = client.get_settings().current_values["aggregation.min_contributors"]
    site_count = sum(site.state == "active" for site in client.list_sites())
    paragraphs = forecast_tiers(client.list_findings(), min_contributors, site_count)
    return "".join(f"\n\n{paragraph}" for paragraph in paragraphs)


def forecast_tiers(
    findings: Sequence[FindingReport], min_contributors: int, site_count: int
) -> list[str]:
    """The cluster cannot know how many sites will score a finding that has no roster."""
    withheld = [report for report in findings if report.roster_size < min_contributors]
    provisional = [
        report for report in findings if min_contributors <= report.roster_size < report.quorum
    ]
    without_roster = [
        report
        for report in findings
        if min_contributors < report.quorum <= site_count <= report.roster_size
    ]

    def format_names(reports: list[FindingReport]) -> str:
        names = ", ".join(report.finding for report in reports)
        return "every finding" if len(reports) == len(findings) > 1 else names

    paragraphs = []
    if withheld:
        paragraphs.append(
            f"Withheld until at least {min_contributors} sites are approved: "
            f"{format_names(withheld)}."
        )
    if provisional:
        paragraphs.append(
            f"Provisional, so sites do not get it by default: {format_names(provisional)}. "
            "Approve more sites that know it; `petrel status` shows the quorum."
        )
    if without_roster:
        paragraphs.append(
            f"Without a roster: {format_names(without_roster)}. A label that fewer than "
            f"{without_roster[0].quorum} sites score will be provisional, and sites do not get it "
            "by default. For a finding that few sites know, approve only those sites, which "
            "lowers its quorum: `petrel site approve --from-csv FILE`, with a row for every site."
        )
    return paragraphs
