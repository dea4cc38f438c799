"""Pure functions from the metadata to what operators see.

Invariant: coverage comes only from published manifests, and all that is known of a site's votes
is a category per finding.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

from petrel.aggregation.inputs import get_trusted_vote_count
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.enrolment import get_current_round_number, get_site_state
from petrel.metadata.proxy_sets import get_accepted_proxy_set, list_proxy_sets
from petrel.metadata.records import Closure, Round
from petrel.metadata.rounds import (
    RoundRule,
    count_voting_uploads,
    get_enrolled_sites,
    get_min_uploads,
    get_newest_round,
    get_rosters,
    has_screened_uploads,
)
from petrel.protocol.admin_messages import FindingReport, GapReason, RoundReport, SiteDetails
from petrel.protocol.messages import Manifest
from petrel.server.publishing.site_categories import (
    ABSTAINED,
    COUNTED_CATEGORIES,
    ELIGIBLE,
    NO_UPLOAD,
    NOT_APPROVED,
    SUSPENDED,
)

ROSTER_REMEDY = (
    "Approve only the sites that know the finding, with `petrel site approve`; that lowers "
    "its quorum."
)
GAP_REMEDIES: dict[GapReason, str] = {
    "roster": "Enrol more sites with `petrel site add`, or approve more with "
    "`petrel site approve`. A small network can lower `aggregation.min_contributors`.",
    "uploads": "Ask the missing sites to upload; `petrel round show {round}` lists them.",
    "suspensions": "Resume the suspended sites with `petrel site resume` once their uploads are "
    "correct.",
    "proxy_set": "Ask the sites to score the new proxy set, and to run `petrel proxy-set accept`.",
    "retraction": "Publish the next round; `petrel status` then explains any gap that remains.",
    "abstentions": ROSTER_REMEDY,
    "screening": "`petrel site categories` names the sites that failed; ask them to run "
    f"`petrel report`. {ROSTER_REMEDY}",
}


def describe_sites(snapshot: Snapshot, findings: Sequence[str]) -> dict[str, SiteDetails]:
    """Return every site by name, in index order."""
    round_number = get_current_round_number(snapshot)
    sets = list_proxy_sets(snapshot)
    sites = sorted(snapshot.get_all(records.SITES).items(), key=lambda item: item[1].index)
    return {
        name: SiteDetails(
            name,
            site.index,
            get_site_state(site, round_number),
            None if site.roster is None else [findings[index] for index in site.roster],
            site.first_round,
            site.last_round,
            not sets or get_accepted_proxy_set(snapshot, sets, name).id == sets[-1].id,
        )
        for name, site in sites
    }


def describe_archived_round(round_: Round, upload_count: int) -> RoundReport:
    return RoundReport(
        round_.number,
        round_.state,
        round_.opened_at,
        round_.deadline,
        round_.closed_at,
        round_.published_at,
        round_.teacher_version,
        upload_count,
    )


def describe_round(snapshot: Snapshot, round_: Round, rule: RoundRule) -> RoundReport:
    uploads = snapshot.get_all(records.UPLOADS.select_round(round_.number))
    sites = get_enrolled_sites(snapshot, round_.number)
    missing = [name for name, site in sites.items() if name not in uploads and not site.is_revoked]
    min_uploads = get_min_uploads(snapshot, round_, rule)
    is_screened = not round_.is_open or has_screened_uploads(snapshot, round_, min_uploads)
    voting_count = count_voting_uploads(snapshot, round_.number) if round_.is_open else len(uploads)
    return replace(
        describe_archived_round(round_, len(uploads)),
        enrolled_count=len(sites),
        min_uploads=min_uploads,
        awaits_screening=voting_count >= min_uploads and not is_screened,
        suspended_upload_count=len(uploads) - voting_count,
        missing_sites=sorted(missing),
    )


def describe_unpublished_findings(
    snapshot: Snapshot, findings: Sequence[str], rule: RoundRule
) -> list[FindingReport]:
    """Predict the gaps from the rosters alone, as if every vote of the newest round counted."""
    round_ = get_newest_round(snapshot)
    _, rosters = get_rosters(snapshot, round_)
    sizes = rosters.sum(axis=0).tolist()
    budgets = rule.compute_fault_budgets(rosters, round_.settings.aggregation)
    return [
        _describe_finding(finding, None, Counter({ELIGIBLE: sizes[index]}), budgets[index], round_)
        for index, finding in enumerate(findings)
    ]


def describe_published_findings(
    round_: Round,
    findings: Sequence[str],
    manifest: Manifest,
    closure: Closure,
    categories: dict[str, list[str]],
    outdated_findings: Mapping[str, Collection[str]],
) -> list[FindingReport]:
    """`findings` are the round's. After a retraction, `manifest` may have a later proxy set.

    `outdated_findings` has, for each site on an earlier proxy set, the findings of that set.
    """
    reports = []
    for index, finding in enumerate(findings):
        counts = Counter(row[index] for row in categories.values())
        outdated_count = sum(
            categories[name][index] in (COUNTED_CATEGORIES if finding in known else [ABSTAINED])
            for name, known in outdated_findings.items()
        )
        coverage = manifest.coverage[manifest.findings.index(finding)]
        budget = closure.fault_budgets[index]
        is_added = any(finding not in known for known in outdated_findings.values())
        report = _describe_finding(finding, coverage, counts, budget, round_)
        if report.gap_reason and manifest.find_retraction(manifest.version - 1):
            # This round's votes do not explain the coverage of a restored version.
            detail = "The retraction restored a version that lacks these labels."
            report = _replace_gap(report, "retraction", detail)
        elif report.gap_reason == "abstentions" and outdated_count:
            eligible_count = sum(counts[category] for category in COUNTED_CATEGORIES)
            current_count = eligible_count - (0 if is_added else outdated_count)
            if current_count < report.quorum <= current_count + outdated_count:
                detail = (
                    f"The quorum is {report.quorum}; {outdated_count} sites are on an earlier "
                    "proxy set, and abstain on what it lacks."
                )
                report = _replace_gap(report, "proxy_set", detail)
        reports.append(report)
    return reports


def _replace_gap(report: FindingReport, reason: GapReason, detail: str) -> FindingReport:
    return replace(report, gap_reason=reason, gap_detail=detail, gap_remedy=GAP_REMEDIES[reason])


def _describe_finding(
    finding: str, coverage: float | None, counts: Counter[str], fault_budget: int, round_: Round
) -> FindingReport:
    roster_size = counts.total() - counts[NOT_APPROVED]
    quorum = get_trusted_vote_count(
        roster_size - counts[NO_UPLOAD] - counts[SUSPENDED],
        fault_budget,
        round_.settings.aggregation,
    )
    has_gap = roster_size < quorum if coverage is None else coverage < 1
    reason, detail = _explain_gap(counts, roster_size, quorum) if has_gap else (None, None)
    remedy = GAP_REMEDIES[reason].format(round=round_.number) if reason else None
    return FindingReport(
        finding, coverage, roster_size, fault_budget, quorum, reason, detail, remedy
    )


def _explain_gap(counts: Counter[str], roster_size: int, quorum: int) -> tuple[GapReason, str]:
    upload_count = roster_size - counts[NO_UPLOAD] - counts[SUSPENDED]
    voter_count = upload_count - counts[ABSTAINED]
    eligible_count = sum(counts[category] for category in COUNTED_CATEGORIES)
    if roster_size < quorum:
        return "roster", f"The quorum is {quorum}; approved sites: {roster_size}."
    if eligible_count < quorum <= eligible_count + counts[SUSPENDED]:
        detail = f"eligible sites: {eligible_count}; suspended sites: {counts[SUSPENDED]}."
        return "suspensions", f"The quorum is {quorum}; {detail}"
    if upload_count < quorum:
        return "uploads", f"The quorum is {quorum}; approved sites that uploaded: {upload_count}."
    if eligible_count >= quorum:
        return "abstentions", "On some images, abstentions leave too few votes that agree."
    advice = "" if counts[NOT_APPROVED] else " Without a roster, the worst-case budget applies."
    if voter_count < quorum:
        return (
            "abstentions",
            f"The quorum is {quorum}; sites that scored it: {voter_count}.{advice}",
        )
    return "screening", f"The quorum is {quorum}; eligible sites: {eligible_count}.{advice}"
