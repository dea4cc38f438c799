"""The sites and the rosters' quorums, computed once per change instead of at every poll."""

import asyncio
import zlib
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
import numpy as np

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.access.enrolment import get_current_round_number
from petrel.metadata.rounds.queries import RoundRule, get_newest_round, get_sites_revision
from petrel.protocol.operator.history import MISSED
from petrel.protocol.operator.sites import SiteDetails
from petrel.protocol.operator.status import FindingReport
from petrel.server.concurrency import run_on_cpu
from petrel.server.history.category_table import CATEGORY_CODES, UNKNOWN, CategoryTable
from petrel.server.history.sites import StoredHistories
from petrel.server.http.operator import reports
from petrel.server.http.operator.publications import Publication
from petrel.server.proxy_sets import ProxySets
from petrel.server.publishing.site_categories import NO_UPLOAD

ABSENCE_ROUND_COUNT = 3


@dataclass(frozen=True)
class Enrolment:
    """`findings` describes the newest round, and `checksum` covers `sites`.

    `outdated_site_names` are the active sites that have not scored the newest proxy set.
    `last_categories` has the active sites, and is UNKNOWN where they are no longer approved.
    """

    sites: list[SiteDetails]
    findings: list[FindingReport]
    outdated_site_names: list[str]
    checksum: int
    last_categories: CategoryTable


class EnrolmentReader:
    def __init__(self, proxy_sets: ProxySets, rule: RoundRule) -> None:
        self._proxy_sets = proxy_sets
        self._rule = rule
        self._cached: tuple[object, Enrolment] | None = None
        self._lock = asyncio.Lock()

    async def describe_enrolment(
        self, snapshot: Snapshot, publication: Publication | None, histories: StoredHistories
    ) -> Enrolment:
        """`snapshot` is the store's current one."""
        newest = get_newest_round(snapshot)
        key = (
            (publication and publication.manifest.version, histories.last_round),
            (newest.number, get_current_round_number(snapshot), newest.settings),
            get_sites_revision(snapshot),
            snapshot.get_all_encoded(records.PROXY_SETS),
            snapshot.get_all_encoded(records.SCORED_SETS),
        )
        all_findings = self._proxy_sets.list_findings_by_key()
        round_findings = self._proxy_sets.get_current_set().findings

        def compute_enrolment() -> Enrolment:
            sites = list(reports.describe_sites(snapshot, all_findings).values())
            categories = CategoryTable.create_empty()
            if publication:
                categories = _collect_last_categories(publication, histories, all_findings)
            active_sites = [site for site in sites if site.state == "active"]
            checksum = 0
            for site in sites:
                checksum = zlib.crc32(msgspec.msgpack.encode(site), checksum)
            return Enrolment(
                sites,
                reports.describe_unpublished_findings(
                    snapshot, round_findings, self._rule, categories
                ),
                [site.name for site in active_sites if not site.has_newest_proxy_set],
                checksum,
                _select_approved_cells(snapshot, categories, active_sites, all_findings),
            )

        async with self._lock:
            if self._cached is None or self._cached[0] != key:
                self._cached = key, await run_on_cpu(compute_enrolment)
            return self._cached[1]


def _collect_last_categories(
    publication: Publication, histories: StoredHistories, findings: Sequence[str]
) -> CategoryTable:
    """Return the latest version's categories, or the last upload's after a short absence."""
    table = publication.categories.select_cells(publication.categories.site_names, findings)
    absent_rows = np.flatnonzero((table.codes == CATEGORY_CODES[NO_UPLOAD]).any(axis=1))
    rows = {table.site_names[row]: table.codes[row] for row in absent_rows.tolist()}
    columns = {finding: column for column, finding in enumerate(findings)}
    for site in histories.sites:
        if site.name in rows and set(site.recent_outcomes[-ABSENCE_ROUND_COUNT:]) != {MISSED}:
            rows[site.name][:] = CATEGORY_CODES[UNKNOWN]
            for span in site.decode_spans():
                if span.finding in columns:
                    rows[site.name][columns[span.finding]] = CATEGORY_CODES[span.category]
    return table


def _select_approved_cells(
    snapshot: Snapshot, table: CategoryTable, sites: list[SiteDetails], findings: Sequence[str]
) -> CategoryTable:
    """`findings` is by key, as the indices of a roster are."""
    selected = table.select_cells([site.name for site in sites], findings)
    all_sites, is_approved = snapshot.get_all(records.SITES), np.zeros_like(selected.codes, bool)
    for row, site in zip(is_approved, sites, strict=True):
        roster = all_sites[site.name].roster
        row[slice(None) if roster is None else roster] = True
    selected.codes[~is_approved] = CATEGORY_CODES[UNKNOWN]
    return selected
