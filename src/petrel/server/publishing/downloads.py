"""Background work starts once the downloads of a new teacher have had time to finish."""

from datetime import UTC, datetime

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.publication import get_latest_teacher
from petrel.metadata.rounds import list_backlog

DOWNLOADED_CELLS_PER_SECOND = 1e9


async def wait_for_downloads(store: MetadataStore) -> None:
    """Return early if another round closes."""
    if (latest := get_latest_teacher(store.snapshot)) is None:
        return
    manifest = latest.manifest
    site_count = store.snapshot.count_records(records.UPLOADS.select_round(manifest.round))
    cell_count = site_count * manifest.image_count * len(manifest.findings)
    age_seconds = max(0, (datetime.now(UTC) - manifest.published_at).total_seconds())
    remaining_seconds = max(0, cell_count / DOWNLOADED_CELLS_PER_SECOND - age_seconds)
    await store.wait_until([records.ROUNDS], list_backlog, remaining_seconds)
