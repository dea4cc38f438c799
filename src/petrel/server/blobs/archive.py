"""Rounds, receipts, manifests and audit records, whether they are in etcd or archived.

Each method reads all that it needs from `snapshot` before its first `await`.
"""

from collections.abc import Iterable

import msgspec
from cachetools import LRUCache

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import publication, records
from petrel.metadata.epochs import Acknowledgements
from petrel.metadata.records import ArchivedRound, ArchivePage, ArchivePointer, AuditRecord, Round
from petrel.metadata.rounds import list_rounds
from petrel.protocol.messages import Manifest
from petrel.server.blobs.key_index import extend_index
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.storage.blob_store import BlobName

CACHED_PAGE_COUNT = 8


def list_pointers(snapshot: Snapshot) -> list[ArchivePointer]:
    return sorted(snapshot.get_all(records.ARCHIVE).values(), key=lambda p: p.last_round)


def get_page_name(pointer: ArchivePointer) -> BlobName:
    return BlobName("index", pointer.last_round, pointer.sha256)


def get_receipts_name(archived: ArchivedRound) -> BlobName:
    return BlobName("receipts", archived.round.number, archived.receipts_sha256)


class Archive:
    def __init__(self, store: MetadataStore, blobs: ReplicatedBlobs) -> None:
        self._store = store
        self._blobs = blobs
        self._pages = LRUCache[ArchivePointer, ArchivePage](CACHED_PAGE_COUNT)

    async def read_page(self, pointer: ArchivePointer) -> ArchivePage:
        if (page := self._pages.get(pointer)) is None:
            content = await self._blobs.read_range(get_page_name(pointer))
            page = self._pages[pointer] = msgspec.json.decode(content, type=ArchivePage)
        return page

    async def write_page(
        self, rounds: list[ArchivedRound], audit_records: list[AuditRecord]
    ) -> tuple[BlobName, Acknowledgements]:
        content = msgspec.json.encode(ArchivePage(records.FORMAT_VERSION, rounds, audit_records))
        return await self._blobs.replicate_blob("index", rounds[-1].round.number, content)

    async def write_receipts(
        self, round_number: int, encrypted_receipts: dict[str, bytes]
    ) -> tuple[BlobName, Acknowledgements]:
        receipts = records.ReceiptArchive(records.FORMAT_VERSION, encrypted_receipts)
        content = msgspec.msgpack.encode(receipts)
        return await self._blobs.replicate_blob("receipts", round_number, content)

    async def find_round(self, snapshot: Snapshot, number: int) -> tuple[Round, int] | None:
        """Return a round that has opened, and its receipt count."""
        if round_ := snapshot.get(records.ROUNDS, number):
            return round_, snapshot.count_records(records.UPLOADS.select_round(number))
        archived = await self._find_archived_round(snapshot, number)
        return None if archived is None else (archived.round, archived.receipt_count)

    async def find_encrypted_receipt(
        self, snapshot: Snapshot, number: int, site_name: str
    ) -> tuple[Round | None, bytes | None]:
        """Return a round, or None if it has not opened, and the site's receipt in it."""
        if round_ := snapshot.get(records.ROUNDS, number):
            upload = snapshot.get(records.UPLOADS.select_round(number), site_name)
            return round_, upload.encrypted_receipt if upload else None
        archived = await self._find_archived_round(snapshot, number)
        if archived is None:
            return None, None
        content = await self._blobs.read_range(get_receipts_name(archived))
        receipts = msgspec.msgpack.decode(content, type=records.ReceiptArchive)
        return archived.round, receipts.encrypted_receipts.get(site_name)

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
        uploads = snapshot.get_all(records.UPLOADS.select_round(number))
        runs = snapshot.get(records.KEY_INDEX) or []
        audit_names = set(snapshot.get_all(records.AUDIT_LOG))
        audit_records = get_live_audit_records(snapshot)
        page = ArchivePage(records.FORMAT_VERSION, [], [])
        if previous := snapshot.get(records.ARCHIVE, publication.get_page_index(number)):
            page = await self.read_page(previous)
        receipts_name, receipt_copies = await self.write_receipts(
            number, {name: upload.encrypted_receipt for name, upload in uploads.items()}
        )
        runs, run_copies = await extend_index(
            self._blobs, runs, [(upload.key_digest, number) for upload in uploads.values()], number
        )
        name, page_copies = await self.write_page(
            [*page.rounds, ArchivedRound(round_, len(uploads), receipts_name.sha256)],
            page.audit_records + audit_records,
        )
        last_version = pointers[-1].last_version if pointers else 0
        if round_.manifest is not None:
            last_version = round_.manifest.version
        await self._store.run_transaction(
            publication.archive_round,
            ArchivePointer(number, last_version, name.sha256),
            runs,
            audit_names,
            [receipt_copies, run_copies, page_copies],
        )

    async def _find_archived_round(self, snapshot: Snapshot, number: int) -> ArchivedRound | None:
        pointer = snapshot.get(records.ARCHIVE, publication.get_page_index(number))
        if pointer is None or number > pointer.last_round:
            return None
        page = await self.read_page(pointer)
        return next((entry for entry in page.rounds if entry.round.number == number), None)


def get_live_audit_records(snapshot: Snapshot) -> list[AuditRecord]:
    audit_log = snapshot.get_all(records.AUDIT_LOG)
    return [audit_log[name] for name in sorted(audit_log)]


def _select_manifest(rounds: Iterable[Round], version: int) -> Manifest | None:
    return next((r.manifest for r in rounds if r.manifest and r.manifest.version == version), None)
