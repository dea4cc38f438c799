"""The site categories and coverage gaps of the latest version, computed once per version."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import ProxySet
from petrel.metadata.rounds.ordinals import get_round_number, get_round_ordinal
from petrel.metadata.rounds.queries import get_finding_keys, get_sites_revision
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.protocol.messages import Manifest
from petrel.protocol.operator.status import FindingReport, LimitedGroupReport
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.server.history.category_table import CategoryTable, find_statistics, read_categories
from petrel.server.http.operator import reports
from petrel.server.proxy_sets import ProxySets
from petrel.server.publishing.limited_groups import unseal_groups
from petrel.storage.encryption import Keyring


@dataclass(frozen=True)
class Publication:
    """`findings` and `categories` are empty if a restore has lost the round's statistics."""

    manifest: Manifest
    findings: list[FindingReport]
    categories: CategoryTable


class PublicationReader:
    def __init__(
        self, store: MetadataStore, proxy_sets: ProxySets, blobs: ReplicatedBlobs, keyring: Keyring
    ) -> None:
        self._store = store
        self._proxy_sets = proxy_sets
        self._blobs = blobs
        self._keyring = keyring
        self._cached: tuple[object, Publication] | None = None
        self._lock = asyncio.Lock()

    async def read_latest(self) -> Publication | None:
        """Describe the latest version in the store's snapshot. Raises ApiError."""
        async with self._lock:
            snapshot = self._store.snapshot
            latest = get_latest_teacher(snapshot)
            if latest is None:
                return None
            cache_key = latest.manifest, get_sites_revision(snapshot)
            if self._cached is None or self._cached[0] != cache_key:
                self._cached = cache_key, await self._describe_version(snapshot, latest.manifest)
            publication, number = self._cached[1], latest.manifest.round
        # The round's scan ends after its publication, so its groups are not cached.
        ordinal = get_round_ordinal(snapshot, number) + 1
        groups = [
            group._replace(last_round=get_round_number(snapshot, group.last_round))
            for group in unseal_groups(self._keyring, snapshot.get(records.GROUP_LIMITS), ordinal)
        ]
        keys = get_finding_keys(snapshot, snapshot.get_all(records.ROUNDS)[str(number)])
        findings = []
        for finding, key in zip(publication.findings, keys, strict=False):
            found = [
                LimitedGroupReport(len(group.site_indices), group.image_count, group.last_round)
                for group in groups
                if group.finding_key == key
            ]
            findings.append(replace(finding, limited_groups=found + finding.limited_groups))
        return Publication(publication.manifest, findings, publication.categories)

    async def _group_rows_by_scored_set(
        self, snapshot: Snapshot, round_number: int, proxy_set: ProxySet, table: CategoryTable
    ) -> dict[reports.ScoredSet, list[int]]:
        """Return the rows of `table` whose sites uploaded, by the proxy set that they scored."""
        uploads = snapshot.get_all(records.UPLOADS.select_round(round_number))
        sets, rows_by_number = self._proxy_sets, defaultdict[int, list[int]](list)
        for row, name in enumerate(table.site_names):
            if upload := uploads.get(name):
                number = upload.scored_set_number
                number = sets.get_scored_set(name).number if number is None else number
                rows_by_number[number].append(row)
        rows_by_set = defaultdict[reports.ScoredSet, list[int]](list)
        for number, rows in rows_by_number.items():
            scored = sets.get_set(number)
            image_share = await sets.load_image_share(scored, proxy_set)
            rows_by_set[reports.ScoredSet(frozenset(scored.findings), image_share)] += rows
        return rows_by_set

    async def _describe_version(self, snapshot: Snapshot, manifest: Manifest) -> Publication:
        number = manifest.round
        round_, closure = (
            snapshot.get(records.ROUNDS, number),
            snapshot.get(records.CLOSURES, number),
        )
        assert round_ is not None and closure is not None, "the latest round is never archived"
        proxy_set = self._proxy_sets.get_set(round_.proxy_set_number)
        findings = proxy_set.findings
        statistics = await find_statistics(snapshot, number, self._blobs, self._keyring)
        if statistics is None:
            return Publication(manifest, [], CategoryTable.create_empty())
        categories = await read_categories(snapshot, number, findings, statistics, self._keyring)
        rows = await self._group_rows_by_scored_set(snapshot, number, proxy_set, categories.table)
        codes = await run_on_cpu(reports.refine_categories, snapshot, number, categories)
        described = await run_on_cpu(
            reports.describe_published_findings, round_, findings, manifest, closure, codes, rows
        )
        counts = await run_on_cpu(lambda: statistics.is_in_limited_correlated_group.sum(axis=0))
        for index in np.flatnonzero(counts).tolist():
            correlated_groups = LimitedGroupReport(int(counts[index]), manifest.image_count, None)
            described[index] = replace(described[index], limited_groups=[correlated_groups])
        for index, parameters in enumerate(statistics.findings):
            if parameters.has_image_type_bias:
                described[index] = replace(described[index], has_image_type_bias=True)
        return Publication(manifest, described, categories.table)
