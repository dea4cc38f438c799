"""The site categories and coverage gaps of the latest version, computed once per version."""

from dataclasses import dataclass

import numpy as np

from petrel.aggregation.statistics import Group
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.publication import get_latest_teacher
from petrel.metadata.records import Closure
from petrel.metadata.rounds import get_finding_keys
from petrel.protocol.admin_messages import FindingReport
from petrel.protocol.messages import Manifest
from petrel.server.blobs.replicated_blobs import LostFileError, ReplicatedBlobs
from petrel.server.http.operator import reports
from petrel.server.proxy_sets import ProxySets
from petrel.server.publishing.closed_round import read_statistics
from petrel.server.publishing.limited_groups import unseal_groups
from petrel.server.publishing.site_categories import list_uploader_indices, read_site_categories
from petrel.storage.encryption import Keyring


@dataclass(frozen=True)
class Publication:
    """`sites` has one category per finding, by site name. A restore can have lost both lists."""

    manifest: Manifest
    findings: list[FindingReport]
    sites: dict[str, list[str]]


class PublicationReader:
    def __init__(
        self, store: MetadataStore, proxy_sets: ProxySets, blobs: ReplicatedBlobs, keyring: Keyring
    ) -> None:
        self._store = store
        self._proxy_sets = proxy_sets
        self._blobs = blobs
        self._keyring = keyring
        self._cached: Publication | None = None

    async def list_exclusions(
        self, snapshot: Snapshot, number: int, closure: Closure
    ) -> list[tuple[int, int]]:
        """Return the scan's limited (site index, finding index) pairs. Raises ApiError."""
        groups = unseal_groups(self._keyring, closure.sealed_exclusions, number)
        keys = get_finding_keys(snapshot, snapshot.get_all(records.ROUNDS)[str(number)])
        pairs = {(i, keys.index(group.finding_key)) for group in groups for i in group.site_indices}
        first_version = snapshot.get(records.VERSIONS, 1)
        if first_version and first_version.manifest.round == number:
            # Only the statistics record the scan that precedes version 1.
            try:
                statistics = await read_statistics(snapshot, number, self._blobs, self._keyring)
            except LostFileError:
                return sorted(pairs)
            site_indices = list_uploader_indices(snapshot, number)
            cells = np.argwhere(statistics.sites["group"] == Group.CONCENTRATED).tolist()
            pairs |= {(site_indices[row], finding_index) for row, finding_index in cells}
        return sorted(pairs)

    async def read_latest(self) -> Publication | None:
        """Describe the latest version in the store's snapshot. Raises ApiError."""
        snapshot = self._store.snapshot
        latest = get_latest_teacher(snapshot)
        if latest is None:
            return None
        if self._cached is not None and self._cached.manifest == latest.manifest:
            return self._cached
        number = latest.manifest.round
        round_, closure = (
            snapshot.get(records.ROUNDS, number),
            snapshot.get(records.CLOSURES, number),
        )
        assert round_ is not None and closure is not None, "the latest round is never archived"
        categories = await read_site_categories(snapshot, number, self._blobs, self._keyring)
        if not categories:
            return Publication(latest.manifest, [], {})
        findings = self._proxy_sets.get_set(round_.proxy_set_number).findings
        self._cached = Publication(
            latest.manifest,
            reports.describe_published_findings(
                round_, findings, latest.manifest, closure, categories
            ),
            categories,
        )
        return self._cached
