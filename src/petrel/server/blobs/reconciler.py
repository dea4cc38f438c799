"""Keeping this node's blobs equal to what the metadata refers to: catch-up, scrubbing, deletion."""

import asyncio
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

import structlog

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import (
    HISTORY_FILES,
    ArchivePointer,
    HistoryFile,
    Version,
)
from petrel.metadata.teachers.publication import (
    get_first_kept_version,
    get_latest_teacher,
    get_latest_version,
    get_page_index,
    list_versions,
)
from petrel.protocol.errors import ApiError
from petrel.server.blobs.archive import Archive, get_page_name, get_receipts_name, list_pointers
from petrel.server.blobs.checksums import Checksums, compute_checksums, find_differing_pages
from petrel.server.blobs.key_index import get_run_name
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.blobs.teacher_blobs import get_state_name, list_stored_blobs
from petrel.server.concurrency import run_on_disk
from petrel.server.epoch import StorageEpoch
from petrel.server.proxy_sets import list_proxy_set_blobs
from petrel.storage.blob_store import BlobName

MIN_SCAN_INTERVAL_SECONDS = 60
# A scan lists every blob, so a fixed interval would cost more CPU time as the history grows.
SCAN_INTERVAL_SECONDS_PER_BLOB = 0.02
# A year of hourly versions, 40 GB, takes about six hours.
SCRUB_BYTES_PER_SECOND = 2 * 2**20
MIN_SCRUB_PAUSE_SECONDS = 0.05
CONCURRENT_REPAIR_COUNT = 4
"""A repair mostly waits for round trips and syncs. Each holds up to one blob in memory."""

logger = structlog.get_logger()


def get_history_name(file: HistoryFile) -> BlobName:
    return BlobName("history", file.round_number, file.sha256)


def list_version_blobs(version: Version) -> list[BlobName]:
    return list(filter(None, [*list_stored_blobs(version), get_state_name(version)]))


class PageSummary(NamedTuple):
    """`checksums` covers the blobs that an archive page refers to while `inputs` are unchanged."""

    inputs: object
    checksums: Checksums


class BlobReconciler:
    def __init__(
        self, store: MetadataStore, blobs: ReplicatedBlobs, archive: Archive, epoch: StorageEpoch
    ) -> None:
        self.stored_version = 0
        """The newest version whose files this node has verified."""
        self.repair_backlog = 1
        """Not 0 before the first scan: operators wait for 0 before they replace another disk."""
        self._store = store
        self._blobs = blobs
        self._archive = archive
        self._epoch = epoch
        self._scanned_snapshot: Snapshot | None = None
        self._corrupt: set[BlobName] = set()
        """Blobs that a scrub could neither verify nor replace."""
        self._undeletable: set[BlobName] = set()
        self._reconciled_state: object = None
        self._next_scan_at = 0.0
        self._skipped_version = self._scanned_version = 0
        self._summaries: dict[int, PageSummary] = {}
        """By page index. A scan decodes a page only if the files of its rounds differ from it."""

    @property
    def has_repairs(self) -> bool:
        return bool(self.repair_backlog or self._corrupt) or self.has_uncounted_versions

    @property
    def has_uncounted_versions(self) -> bool:
        """Whether the node has missed a version since the scan that gave `repair_backlog`."""
        return self._find_skipped_version() > self._scanned_version

    def _find_skipped_version(self) -> int:
        """Return the newest version that was superseded before this node fetched it."""
        latest = get_latest_teacher(self._store.snapshot)
        parent_version = (latest.manifest.parent_version or 0) if latest else 0
        return parent_version if parent_version > self.stored_version else self._skipped_version

    async def fetch_latest_teacher(self) -> None:
        self._skipped_version = self._find_skipped_version()
        if latest := get_latest_teacher(self._store.snapshot):
            for name in list_version_blobs(latest):
                if not self._blobs.is_lost(name):
                    await self._blobs.ensure_blob(name)
            self.stored_version = latest.manifest.version

    async def reconcile_blobs(self) -> None:
        """Fetch every referenced blob that is absent, and delete those that never can be."""
        await self._epoch.increment_if_due()
        snapshot = self._store.snapshot
        pointers = list_pointers(snapshot)
        state = (
            pointers[-1:],
            snapshot.get_all(HISTORY_FILES),
            snapshot.count_records(records.PROXY_SETS),
            get_first_kept_version(snapshot),
            get_latest_version(snapshot),
            self._epoch.value,
        )
        is_scan_due = time.monotonic() >= self._next_scan_at
        if state == self._reconciled_state and not is_scan_due and not self.has_repairs:
            return
        snapshot = await self._store.read_snapshot()
        page_checksums = await self._summarize_pages(snapshot)
        live_names = _list_live_blobs(snapshot)
        try:
            present = await run_on_disk(self._blobs.store.list_blobs)
        except ApiError:
            self.repair_backlog = max(self.repair_backlog, 1)
            raise
        corrupt, unread_count = set(self._corrupt), 0
        indices = find_differing_pages(present, [compute_checksums(live_names), *page_checksums])
        indices.update(compute_checksums(corrupt))
        referenced = dict[BlobName, None]()
        for index in sorted(indices, reverse=True):
            try:
                referenced |= dict.fromkeys(await self._list_blobs(snapshot, {index}))
            except ApiError:
                indices.remove(index)  # Without its page, no blob is known to be dispensable.
                unread_count += 1

        def select_listed(names: set[BlobName]) -> set[BlobName]:
            return {name for name in names if get_page_index(name.round_number) in indices}

        self._scanned_snapshot = snapshot
        await self._delete_dispensable(snapshot, select_listed(present).difference(referenced))
        self._corrupt -= select_listed(corrupt).difference(referenced)
        intact = present - self._corrupt
        missing = [name for name in referenced if name not in intact]
        self.repair_backlog = len(missing) + unread_count
        self._scanned_version = get_latest_version(snapshot)
        queue = iter(missing)
        await asyncio.gather(*(self._repair_blobs(queue) for _ in range(CONCURRENT_REPAIR_COUNT)))
        if self.repair_backlog == 0:
            self._reconciled_state = state
            self._next_scan_at = time.monotonic() + max(
                MIN_SCAN_INTERVAL_SECONDS, SCAN_INTERVAL_SECONDS_PER_BLOB * len(present)
            )

    async def _repair_blobs(self, names: Iterator[BlobName]) -> None:
        for name in names:
            with suppress(ApiError):
                await self._blobs.scrub_blob(name)
                self._corrupt.discard(name)
                self.repair_backlog -= 1

    async def _delete_dispensable(self, snapshot: Snapshot, unreferenced: set[BlobName]) -> None:
        """The next scan repeats a deletion that fails."""
        pointers = list_pointers(snapshot)
        # Only a transaction on a round that is still in etcd can add a reference to its blobs.
        last_archived_round = pointers[-1].last_round if pointers else 0
        for name in unreferenced:
            if self._blobs.is_lost(name):
                continue  # It may be the only copy.
            round_ = snapshot.get(records.ROUNDS, name.round_number)
            # A scan before a publication leaves statistics that are never recorded.
            is_unused = name.kind == "statistics" and round_ is not None and round_.is_finished
            if is_unused or name.round_number <= last_archived_round:
                try:
                    await self._blobs.delete_blob(name)
                except ApiError as error:
                    if name not in self._undeletable:
                        logger.warning("blob not deleted", reason=error.detail)
                    self._undeletable.add(name)
        self._undeletable &= unreferenced

    async def ensure_referenced_blobs(self, snapshot: Snapshot) -> None:
        """Return once each has a copy on the disk that this call has verified. Raises ApiError."""
        for name in await self.list_referenced_blobs(snapshot):
            try:
                await self._blobs.scrub_blob(name)
            except ApiError:
                # Copying a long history takes longer than an archive page stays current.
                if name in await self.list_referenced_blobs(await self._store.read_snapshot()):
                    raise

    async def scrub_blobs(self) -> None:
        """Verify every referenced blob once, newest first, at a limited rate."""
        if self._scanned_snapshot is None:
            return
        indices = set(compute_checksums(_list_live_blobs(self._scanned_snapshot)))
        indices.update(*await self._summarize_pages(self._scanned_snapshot))
        for index in sorted(indices, reverse=True):
            try:
                await self._scrub_rounds(self._scanned_snapshot, index)
            except ApiError:
                if pointer := self._scanned_snapshot.get(records.ARCHIVE, index):
                    self._corrupt.add(get_page_name(pointer))

    async def _scrub_rounds(self, snapshot: Snapshot, index: int) -> None:
        """Scrub the blobs of the rounds in page `index`. Raises ApiError without the page."""
        referenced = names = await self._list_blobs(snapshot, {index})
        for name in names:
            # A later scan may have deleted the blob.
            while self._scanned_snapshot is not None and snapshot is not self._scanned_snapshot:
                snapshot = self._scanned_snapshot
                referenced = await self._list_blobs(snapshot, {index})
            if name in referenced:
                try:
                    await self._blobs.scrub_blob(name)
                except ApiError:
                    self._corrupt.add(name)
            size = self._blobs.store.get_verified_size(name) or 0
            await asyncio.sleep(max(MIN_SCRUB_PAUSE_SECONDS, size / SCRUB_BYTES_PER_SECOND))

    async def list_referenced_blobs(self, snapshot: Snapshot) -> list[BlobName]:
        """Return the blobs that `snapshot` refers to, newest first. It decodes every page."""
        return await self._list_blobs(snapshot, None)

    async def _list_blobs(self, snapshot: Snapshot, indices: set[int] | None) -> list[BlobName]:
        """Return the referenced blobs of the rounds in the pages `indices`, or of all rounds."""
        names = _list_live_blobs(snapshot)
        for pointer in list_pointers(snapshot):
            if indices is None or indices & (await self._summarize_page(snapshot, pointer)).keys():
                names += await self._list_page_blobs(snapshot, pointer)
        if indices is not None:
            names = [name for name in names if get_page_index(name.round_number) in indices]
        return sorted(names, key=lambda name: -name.round_number)

    async def _summarize_pages(self, snapshot: Snapshot) -> list[Checksums]:
        return [await self._summarize_page(snapshot, each) for each in list_pointers(snapshot)]

    async def _summarize_page(self, snapshot: Snapshot, pointer: ArchivePointer) -> Checksums:
        index = get_page_index(pointer.last_round)
        previous = snapshot.get(records.ARCHIVE, index - 1) if index else None
        # A retention that moves outside of the page's versions does not change its blobs.
        first_version = min(get_first_kept_version(snapshot), pointer.last_version + 1)
        first_version = max(first_version, previous.last_version if previous else 0)
        inputs = pointer, first_version, hash(frozenset(snapshot.get_all(records.LOST_FILES)))
        if (summary := self._summaries.get(index)) is None or summary.inputs != inputs:
            checksums = compute_checksums(await self._list_page_blobs(snapshot, pointer))
            summary = self._summaries[index] = PageSummary(inputs, checksums)
        return summary.checksums

    async def _list_page_blobs(self, snapshot: Snapshot, pointer: ArchivePointer) -> list[BlobName]:
        page = await self._archive.read_page(pointer)
        names = [get_page_name(pointer), *map(get_receipts_name, page.rounds)]
        first_kept_version = get_first_kept_version(snapshot)
        for version in page.versions:
            if version.manifest.version >= first_kept_version:
                names += list_stored_blobs(version)
        return _omit_lost_blobs(snapshot, names)


def _list_live_blobs(snapshot: Snapshot) -> list[BlobName]:
    """Return the blobs that the records in etcd refer to, apart from the archive's pages."""
    names = [
        BlobName("statistics", int(number), sha256)
        for number, sha256 in snapshot.get_all(records.STATISTICS).items()
    ]
    names += map(get_run_name, snapshot.get(records.KEY_INDEX) or [])
    names += map(get_history_name, snapshot.get_all(HISTORY_FILES).values())
    for proxy_set in snapshot.get_all(records.PROXY_SETS).values():
        names += list_proxy_set_blobs(proxy_set)
    for version in list_versions(snapshot):
        if version.manifest.version >= get_first_kept_version(snapshot):
            names += list_version_blobs(version)
    return _omit_lost_blobs(snapshot, names)


def _omit_lost_blobs(snapshot: Snapshot, names: list[BlobName]) -> list[BlobName]:
    if lost_names := snapshot.get_all(records.LOST_FILES):
        return [name for name in names if str(name) not in lost_names]
    return names
