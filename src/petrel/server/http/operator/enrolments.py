"""The sites and the rosters' quorums, computed once per change instead of at every poll."""

import zlib
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property

import msgspec

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.access.enrolment import get_current_round_number
from petrel.metadata.rounds.queries import RoundRule, get_newest_round
from petrel.protocol.operator.history import MISSED, SiteHistories
from petrel.protocol.operator.sites import SiteDetails
from petrel.protocol.operator.status import FindingReport
from petrel.server.http.operator import reports
from petrel.server.http.operator.publications import Publication
from petrel.server.proxy_sets import ProxySets
from petrel.server.publishing.site_categories import (
    NO_UPLOAD,
)

ABSENCE_ROUND_COUNT = 3


@dataclass(frozen=True)
class Enrolment:
    """`findings` describes the newest round, and `checksum` covers `sites`.

    `outdated_site_names` are the active sites that have not scored the newest proxy set.
    `last_categories` is by site name and finding; see `_collect_last_categories`.

    """

    sites: list[SiteDetails]
    findings: list[FindingReport]
    outdated_site_names: list[str]
    checksum: int
    last_categories: dict[str, dict[str, str]]

    @cached_property
    def names_by_category(self) -> dict[str, dict[str, list[str]]]:
        """The active sites that are still approved, by their last category and by finding."""
        names: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
        for site in (site for site in self.sites if site.state == "active"):
            categories = self.last_categories.get(site.name, {})
            for finding in categories if site.findings is None else site.findings:
                names[categories.get(finding, "")][finding].append(site.name)
        return names


class EnrolmentReader:
    def __init__(self, proxy_sets: ProxySets, rule: RoundRule) -> None:
        self._proxy_sets = proxy_sets
        self._rule = rule
        self._cached: tuple[object, Enrolment] | None = None

    def describe_enrolment(
        self, snapshot: Snapshot, publication: Publication | None, histories: SiteHistories
    ) -> Enrolment:
        """`snapshot` is the store's current one."""
        newest = get_newest_round(snapshot)
        key = (
            (publication and publication.manifest.version, histories.last_round),
            (newest.number, get_current_round_number(snapshot), newest.settings),
            dict(snapshot.get_all(records.SITES)),
            dict(snapshot.get_all(records.PROXY_SETS)),
            dict(snapshot.get_all(records.SCORED_SETS)),
        )
        if self._cached is None or self._cached[0] != key:
            categories = _collect_last_categories(publication, histories) if publication else {}
            self._cached = key, self._compute_enrolment(snapshot, categories)
        return self._cached[1]

    def _compute_enrolment(
        self, snapshot: Snapshot, categories: dict[str, dict[str, str]]
    ) -> Enrolment:
        proxy_sets = self._proxy_sets
        sites = list(reports.describe_sites(snapshot, proxy_sets.list_findings_by_key()).values())
        findings, newest_id = proxy_sets.get_current_set().findings, proxy_sets.get_newest_set().id
        active_names = [site.name for site in sites if site.state == "active"]
        return Enrolment(
            sites,
            reports.describe_unpublished_findings(snapshot, findings, self._rule, categories),
            [name for name in active_names if proxy_sets.get_scored_set(name).id != newest_id],
            zlib.crc32(msgspec.msgpack.encode(sites)),
            categories,
        )


def _collect_last_categories(
    publication: Publication, histories: SiteHistories
) -> dict[str, dict[str, str]]:
    """Return the latest version's categories, or the last upload's after a short absence."""
    findings = [report.finding for report in publication.findings]
    rows = publication.sites
    categories = {name: dict(zip(findings, row, strict=True)) for name, row in rows.items()}
    for site in histories.sites:
        has_recent_upload = set(site.recent_outcomes[-ABSENCE_ROUND_COUNT:]) != {MISSED}
        if has_recent_upload and NO_UPLOAD in rows.get(site.name, ()):
            categories[site.name] = {span.finding: span.category for span in site.spans}
    return categories
