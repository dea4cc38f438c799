"""The one signal by which a node's optional work yields to the work that sites wait for."""

import time
from datetime import UTC, datetime

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.rounds.queries import list_backlog
from petrel.metadata.teachers.publication import get_latest_teacher
from petrel.rpc.peers import Peers

MIN_WAITING_UPLOAD_COUNT = 4
DOWNLOADED_CELLS_PER_SECOND = 5e8
"""Per node: a steady patch at 85 MB/s."""


class NodeLoad:
    def __init__(self, peers: Peers, store: MetadataStore) -> None:
        self._peers = peers
        self._store = store
        self._seen_version, self._seen_at = 0, 0.0

    @property
    def has_upload_backlog(self) -> bool:
        """Whether uploads wait at any node. The uploads of the slowest gateway need every node."""
        counts = (status.waiting_upload_count for status in self._peers.statuses.values())
        return max(counts, default=0) >= MIN_WAITING_UPLOAD_COUNT

    @property
    def is_publishing(self) -> bool:
        return bool(list_backlog(self._store.snapshot))

    @property
    def is_busy(self) -> bool:
        """Whether optional work should pause."""
        return self.is_publishing or self.has_upload_backlog

    @property
    def is_scan_urgent(self) -> bool:
        """Whether a publication waits for the collusion scan, or a full disk for its deletions."""
        peers = self._peers
        return self.is_publishing or peers.list_writable_nodes() != peers.list_operational_nodes()

    async def wait_for_downloads(self) -> None:
        """Return once sites have had time to download the latest teacher, or a round closes."""
        await self._store.wait_until(
            [records.ROUNDS], list_backlog, self.estimate_download_seconds()
        )

    def estimate_download_seconds(self) -> float:
        """Return for how much longer sites will be downloading the latest teacher."""
        snapshot = self._store.snapshot
        if (latest := get_latest_teacher(snapshot)) is None:
            return 0
        manifest = latest.manifest
        site_count = snapshot.count_records(records.UPLOADS.select_round(manifest.round))
        cell_count = site_count * manifest.image_count * len(manifest.findings)
        if manifest.version != self._seen_version:
            self._seen_version, self._seen_at = manifest.version, time.monotonic()
        age_seconds = max(
            (datetime.now(UTC) - manifest.published_at).total_seconds(),
            time.monotonic() - self._seen_at,  # This node's clock may be behind the agreed one.
        )
        node_count = max(1, len(self._peers.list_operational_nodes()))
        return max(0, cell_count / node_count / DOWNLOADED_CELLS_PER_SECOND - age_seconds)
