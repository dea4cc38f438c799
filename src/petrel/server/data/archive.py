"""Rounds, receipts, manifests and audit records, whether they are in etcd or archived.

Each method reads all that it needs from `snapshot` before its first `await`.
"""

from collections.abc import Iterable

import msgspec

from petrel.metadata import publication, records
from petrel.metadata.records import ArchivedRound, ArchivePage, ArchivePointer, AuditRecord, Round
from petrel.metadata.rounds import list_rounds
from petrel.metadata.store import MetadataStore
from petrel.metadata.transaction import Snapshot
from petrel.protocol.messages import Manifest, Receipt
from petrel.server.data.replicated_blobs import ReplicatedBlobs
from petrel.storage.blob_store import BlobName

CACHED_PAGE_COUNT = 4


def list_pointers(snapshot: Snapshot) -> list[ArchivePointer]:
    return sorted(snapshot.get_all(records.ARCHIVE).values(), key=lambda p: p.last_round)


def get_page_name(pointer: ArchivePointer) -> BlobName:
    return BlobName("index", pointer.last_round, pointer.sha256)


def get_receipts_name(archived: ArchivedRound) -> BlobName:
    return BlobName("receipts", archived.round.number, archived.receipts_sha256)


class Archive:
    def __init__(self, store: MetadataStore, blobs: ReplicatedBlobs, copy_count: int) -> None:
        self._store = store
        self._blobs = blobs
        self._copy_count = copy_count
        self._pages: dict[ArchivePointer, ArchivePage] = {}

    async def read_page(self, pointer: ArchivePointer) -> ArchivePage:
        page = self._pages.pop(pointer, None) or msgspec.json.decode(
            await self._blobs.read_range(get_page_name(pointer)), type=ArchivePage
        )
        self._pages = dict([*self._pages.items(), (pointer, page)][-CACHED_PAGE_COUNT:])
        return page

    async def find_round(self, snapshot: Snapshot, number: int) -> tuple[Round, int] | None:
        """Return a round that has opened, and its receipt count."""
        if round_ := snapshot.get(records.ROUNDS, number):
            return round_, snapshot.count_records(records.UPLOADS.select_round(number))
        archived = await self._find_archived_round(snapshot, number)
        return None if archived is None else (archived.round, archived.receipt_count)

    async def read_receipts(
        self, snapshot: Snapshot, number: int
    ) -> tuple[Round | None, dict[str, Receipt]]:
        """Return a round, or None if it has not opened, and its receipts by site name."""
        if round_ := snapshot.get(records.ROUNDS, number):
            return round_, _get_live_receipts(snapshot, number)
        archived = await self._find_archived_round(snapshot, number)
        if archived is None:
            return None, {}
        content = await self._blobs.read_range(get_receipts_name(archived))
        return archived.round, msgspec.json.decode(content, type=records.ReceiptArchive).receipts

    async def find_manifest(self, snapshot: Snapshot, version: int) -> Manifest | None:
        if manifest := _select_manifest(list_rounds(snapshot), version):
            return manifest
        for pointer in list_pointers(snapshot):
            if version <= pointer.last_version:
                page = await self.read_page(pointer)
                return _select_manifest((entry.round for entry in page.rounds), version)
        return None

    async def list_manifests(self, snapshot: Snapshot, first_version: int = 1) -> list[Manifest]:
        """Return the manifests from `first_version` on, oldest first."""
        rounds = list_rounds(snapshot)
        for pointer in reversed(list_pointers(snapshot)):
            if pointer.last_version >= first_version:
                rounds[:0] = [entry.round for entry in (await self.read_page(pointer)).rounds]
        return [r.manifest for r in rounds if r.manifest and r.manifest.version >= first_version]

    async def archive_round(self, snapshot: Snapshot, round_: Round) -> None:
        """Move the oldest round and the audit log out of etcd. Raises ApiError."""
        number, pointers = round_.number, list_pointers(snapshot)
        receipts = _get_live_receipts(snapshot, number)
        audit_names = set(snapshot.get_all(records.AUDIT_LOG))
        audit_records = get_live_audit_records(snapshot)
        page = ArchivePage(records.FORMAT_VERSION, [], [])
        if previous := snapshot.get(records.ARCHIVE, publication.get_page_index(number)):
            page = await self.read_page(previous)
        content = msgspec.json.encode(records.ReceiptArchive(records.FORMAT_VERSION, receipts))
        receipts_name, receipt_copies = await self._blobs.replicate_blob(
            "receipts", number, content
        )
        page = ArchivePage(
            records.FORMAT_VERSION,
            [*page.rounds, ArchivedRound(round_, len(receipts), receipts_name.sha256)],
            page.audit_records + audit_records,
        )
        name, page_copies = await self._blobs.replicate_blob(
            "index", number, msgspec.json.encode(page)
        )
        last_version = pointers[-1].last_version if pointers else 0
        pointer = ArchivePointer(number, last_version + (round_.manifest is not None), name.sha256)
        await self._store.run_transaction(
            publication.archive_round,
            pointer,
            audit_names,
            [receipt_copies, page_copies],
            self._copy_count,
        )

    async def _find_archived_round(self, snapshot: Snapshot, number: int) -> ArchivedRound | None:
        pointer = snapshot.get(records.ARCHIVE, publication.get_page_index(number))
        if pointer is None or number > pointer.last_round:
            return None
        page = await self.read_page(pointer)
        return page.rounds[(number - 1) % publication.ROUNDS_PER_ARCHIVE_PAGE]


def _get_live_receipts(snapshot: Snapshot, round_number: int) -> dict[str, Receipt]:
    uploads = snapshot.get_all(records.UPLOADS.select_round(round_number))
    return {site_name: upload.receipt for site_name, upload in uploads.items()}


def get_live_audit_records(snapshot: Snapshot) -> list[AuditRecord]:
    audit_log = snapshot.get_all(records.AUDIT_LOG)
    return [audit_log[name] for name in sorted(audit_log)]


def _select_manifest(rounds: Iterable[Round], version: int) -> Manifest | None:
    return next((r.manifest for r in rounds if r.manifest and r.manifest.version == version), None)
