"""Pure functions from the metadata to what operators see.

Invariant: coverage comes only from published manifests, and all that is known of a site's votes
is a category per finding.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.access.enrolment import get_current_round_number, get_site_state
from petrel.metadata.proxy_sets.scored_sets import get_scored_set_number
from petrel.metadata.proxy_sets.updates import list_proxy_sets
from petrel.metadata.records import Closure, Round
from petrel.metadata.rounds.queries import (
    RoundRule,
    count_voting_uploads,
    get_enrolled_sites,
    get_min_uploads,
    get_newest_round,
    get_rosters,
)
from petrel.metadata.rounds.screening import has_screened_uploads
from petrel.protocol.messages import Manifest
from petrel.protocol.operator.rounds import RoundReport
from petrel.protocol.operator.sites import SiteDetails
from petrel.protocol.operator.status import FindingReport, GapReason
from petrel.server.history.category_table import (
    CATEGORY_CODES,
    SUSPENDED_WITHOUT_VOTES,
    CategoryCodes,
    CategoryTable,
    RoundCategories,
    count_categories,
    match_categories,
)
from petrel.server.history.round_details import list_missing_sites
from petrel.server.http.operator.gaps import (
    GAP_REMEDIES,
    UNINFORMED_CATEGORIES,
    describe_finding,
)
from petrel.server.proxy_set_growth import MAX_INITIAL_GROWTH_FACTOR
from petrel.server.publishing.site_categories import (
    ABSTAINED,
    COUNTED_CATEGORIES,
    ELIGIBLE,
    NO_UPLOAD,
    NOT_APPROVED,
    SPARSE,
    SUSPENDED,
)

RETRACTION_DETAIL = "The retraction restored a version that lacks these labels."


class ScoredSet(NamedTuple):
    """A site's scored proxy set. `image_share` is the share of the round's images that it has."""

    findings: frozenset[str]
    image_share: float

    def explains_abstentions(self, finding: str, category: str) -> bool:
        if category in (ABSTAINED, SPARSE):
            return finding not in self.findings or MAX_INITIAL_GROWTH_FACTOR * self.image_share < 1
        return category in COUNTED_CATEGORIES and finding in self.findings and self.image_share < 1


def describe_sites(
    snapshot: Snapshot, findings: Sequence[str], names: Collection[str] | None = None
) -> dict[str, SiteDetails]:
    """Return the sites of `names`, by default all, by name and in index order."""
    round_number = get_current_round_number(snapshot)
    sets = list_proxy_sets(snapshot)
    all_sites = snapshot.get_all(records.SITES)
    selected = all_sites if names is None else {name: all_sites[name] for name in names}
    sites = sorted(selected.items(), key=lambda item: item[1].index)

    @cache
    def list_findings(roster: tuple[int, ...]) -> list[str]:
        return [findings[index] for index in roster]

    return {
        name: SiteDetails(
            name,
            site.index,
            get_site_state(site, round_number),
            None if site.roster is None else list_findings(tuple(site.roster)),
            site.first_round,
            site.last_round,
            not sets or sets[get_scored_set_number(snapshot, name)].id == sets[-1].id,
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
    missing_sites = list_missing_sites(snapshot, round_.number)
    min_uploads = get_min_uploads(snapshot, round_, rule)
    is_screened = not round_.is_open or has_screened_uploads(snapshot, round_, min_uploads)
    voting_count = count_voting_uploads(snapshot, round_.number) if round_.is_open else len(uploads)
    return replace(
        describe_archived_round(round_, len(uploads)),
        enrolled_count=len(uploads) + len(missing_sites),
        min_uploads=min_uploads,
        awaits_screening=voting_count >= min_uploads and not is_screened,
        suspended_upload_count=len(uploads) - voting_count,
        missing_sites=missing_sites,
    )


def describe_unpublished_findings(
    snapshot: Snapshot, findings: Sequence[str], rule: RoundRule, last_categories: CategoryTable
) -> list[FindingReport]:
    """Predict the gaps of the newest round, if the sites vote as in `last_categories`.

    A site without an entry is assumed to pass screening.
    """
    round_ = get_newest_round(snapshot)
    _, rosters = get_rosters(snapshot, round_)
    budgets = rule.compute_fault_budgets(rosters, round_.settings.aggregation)
    sites = get_enrolled_sites(snapshot, round_.number)
    uploads = snapshot.get_all(records.UPLOADS.select_round(round_.number))
    is_excluded = [s.is_revoked and (s.is_suspended or n not in uploads) for n, s in sites.items()]
    rosters[np.array(is_excluded, np.bool_)] = False
    codes = last_categories.select_cells(list(sites), findings).codes
    codes[~match_categories(codes, (NO_UPLOAD, *UNINFORMED_CATEGORIES))] = CATEGORY_CODES[ELIGIBLE]
    is_suspended = np.array([site.is_suspended for site in sites.values()], np.bool_)
    codes[is_suspended] = CATEGORY_CODES[SUSPENDED]
    codes[~rosters] = CATEGORY_CODES[NOT_APPROVED]
    return [
        describe_finding(finding, None, counts, budget, round_)
        for finding, counts, budget in zip(findings, count_categories(codes), budgets, strict=True)
    ]


def refine_categories(
    snapshot: Snapshot, round_number: int, categories: RoundCategories
) -> CategoryCodes:
    """Return the categories that explain gaps: by what a remedy could still get from each site."""
    table, all_sites = categories.table, snapshot.get_all(records.SITES)
    sites = (all_sites[name] for name in table.site_names)
    has_left = [site.is_revoked or not site.is_enrolled_in(round_number + 1) for site in sites]
    codes = table.codes.copy()
    is_absent = match_categories(codes, (NO_UPLOAD, SUSPENDED))
    codes[is_absent & np.array(has_left, np.bool_)[:, None]] = CATEGORY_CODES[NOT_APPROVED]
    is_suspended = codes == CATEGORY_CODES[SUSPENDED]
    codes[is_suspended & ~categories.has_votes] = CATEGORY_CODES[SUSPENDED_WITHOUT_VOTES]
    return codes


def describe_published_findings(
    round_: Round,
    findings: Sequence[str],
    manifest: Manifest,
    closure: Closure,
    codes: CategoryCodes,
    rows_by_scored_set: Mapping[ScoredSet, list[int]],
) -> list[FindingReport]:
    """`findings` are the round's. After a retraction, `manifest` may have a later proxy set.

    `rows_by_scored_set` has the rows of `codes` [site, finding] whose sites uploaded.
    """
    reports = []
    counts_by_set = {s: count_categories(codes[rows]) for s, rows in rows_by_scored_set.items()}
    for index, (finding, counts) in enumerate(zip(findings, count_categories(codes), strict=True)):
        outdated_counts = Counter[str]()
        for scored, set_counts in counts_by_set.items():
            for category, count in set_counts[index].items():
                outdated_counts[category] += count * scored.explains_abstentions(finding, category)
        outdated_count = outdated_counts.total()
        coverage = manifest.coverage[manifest.findings.index(finding)]
        budget = closure.fault_budgets[index]
        report = describe_finding(finding, coverage, counts, budget, round_)
        if report.gap_reason and manifest.find_retraction(manifest.parent_version or 0):
            # This round's votes do not explain the coverage of a restored version.
            report = _replace_gap(report, "retraction", RETRACTION_DETAIL)
        elif report.gap_reason and outdated_count:
            current_count = sum(counts[c] - outdated_counts[c] for c in COUNTED_CATEGORIES)
            if current_count < report.quorum <= current_count + outdated_count:
                detail = (
                    f"The quorum is {report.quorum}; {outdated_count} sites scored another "
                    "proxy set than the round's, and abstained on what it lacks."
                )
                report = _replace_gap(report, "proxy_set", detail)
        reports.append(report)
    return reports


def append_added_findings(
    manifest: Manifest, published: Sequence[FindingReport], unpublished: Sequence[FindingReport]
) -> list[FindingReport]:
    """Extend `published` by the findings that a retraction's `manifest` has, and its round lacks.

    `published` is empty if a restore has lost the round's statistics.
    """
    added = set(manifest.findings) - {report.finding for report in published} if published else ()
    return list(published) + [
        _replace_gap(replace(report, coverage=0.0), "retraction", RETRACTION_DETAIL)
        for report in unpublished
        if report.finding in added
    ]


def _replace_gap(report: FindingReport, reason: GapReason, detail: str) -> FindingReport:
    remedy = GAP_REMEDIES[reason]
    return replace(report, gap_reason=reason, gap_detail=detail, gap_remedy=remedy)
