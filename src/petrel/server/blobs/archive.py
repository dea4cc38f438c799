"""Rounds, receipts, manifests and audit records, whether they are in etcd or archived."""

import msgspec
from cachetools import LRUCache

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.metadata.records import (
    ArchivedRound,
    ArchivePage,
    ArchivePointer,
    AuditRecord,
    Round,
    Version,
)
from petrel.metadata.teachers import publication
from petrel.protocol.messages import Manifest
from petrel.server.blobs.key_index import extend_index
from petrel.server.blobs.patch_chains import find_chain, list_chain_versions
from petrel.server.blobs.receipt_files import ReceiptFiles
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.storage.blob_store import BlobName

CACHED_PAGE_COUNT = 4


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
        self._pages = LRUCache[int, tuple[ArchivePointer, ArchivePage]](CACHED_PAGE_COUNT)
        """By page index, so a page that has grown replaces its earlier content."""
        self._receipt_files = ReceiptFiles(blobs)

    async def read_page(self, pointer: ArchivePointer) -> ArchivePage:
        """Return an empty page if a restore has lost its file."""
        if self._blobs.is_lost(get_page_name(pointer)):
            return ArchivePage(records.FORMAT_VERSION, [], [])
        index = publication.get_page_index(pointer.last_round)
        if (cached := self._pages.get(index)) is None or cached[0] != pointer:
            content = await self._blobs.read_range(get_page_name(pointer))
            cached = self._pages[index] = pointer, msgspec.json.decode(content, type=ArchivePage)
        return cached[1]

    async def write_page(
        self, rounds: list[ArchivedRound], audit_records: list[AuditRecord], versions: list[Version]
    ) -> tuple[BlobName, Acknowledgements]:
        content = msgspec.json.encode(
            ArchivePage(records.FORMAT_VERSION, rounds, audit_records, versions)
        )
        return await self._blobs.replicate_blob("index", rounds[-1].round.number, content)

    async def write_receipts(
        self,
        round_number: int,
        encrypted_receipts: dict[str, bytes],
        sealed_details: bytes | None = None,
    ) -> tuple[BlobName, Acknowledgements]:
        receipts = records.ReceiptArchive(
            records.FORMAT_VERSION, encrypted_receipts, sealed_details
        )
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
        receipt = await self._receipt_files.find_receipt(get_receipts_name(archived), site_name)
        return archived.round, receipt

    async def find_sealed_details(self, snapshot: Snapshot, number: int) -> bytes | None:
        archived = await self._find_archived_round(snapshot, number)
        return (await self._read_receipts(archived)).sealed_details if archived else None

    async def _read_receipts(self, archived: ArchivedRound) -> records.ReceiptArchive:
        content = await self._blobs.read_range(get_receipts_name(archived))
        return msgspec.msgpack.decode(content, type=records.ReceiptArchive)

    async def find_version(self, snapshot: Snapshot, number: int) -> Version | None:
        if version := snapshot.get(records.VERSIONS, number):
            return version
        for pointer in list_pointers(snapshot):
            if number <= pointer.last_version:
                versions = (await self.read_page(pointer)).versions
                return next((v for v in versions if v.manifest.version == number), None)
        return None

    async def find_manifest(self, snapshot: Snapshot, number: int) -> Manifest | None:
        version = await self.find_version(snapshot, number)
        return version.manifest if version else None

    async def find_first_needed_version(self, snapshot: Snapshot, number: int) -> int:
        """Return the oldest version on whose files the versions from `number` on depend.

        That precedes `number` only if a restore has lost a file of its chain from a later version.
        """
        version = await self.find_version(snapshot, number)
        if version is None or version.has_codes or not snapshot.count_records(records.LOST_FILES):
            return number
        first_kept, versions = publication.get_first_kept_version(snapshot), {}
        for each in reversed(list_chain_versions(number)):
            if each >= first_kept and (version := await self.find_version(snapshot, each)):
                versions[each] = version
                if each <= number and find_chain(versions, number, self._blobs.is_lost):
                    return each
        return number

    async def list_manifests(self, snapshot: Snapshot, first_version: int = 1) -> list[Manifest]:
        """Return the manifests from `first_version` on, oldest first."""
        versions = publication.list_versions(snapshot)
        for pointer in reversed(list_pointers(snapshot)):
            if pointer.last_version >= first_version:
                versions[:0] = (await self.read_page(pointer)).versions
        return [v.manifest for v in versions if v.manifest.version >= first_version]

    async def list_last_manifests(
        self, snapshot: Snapshot, count: int, before: int
    ) -> list[Manifest]:
        """Return the last `count` manifests with a number below `before`, oldest first."""
        versions = [v for v in publication.list_versions(snapshot) if v.manifest.version < before]
        pointers = list_pointers(snapshot)
        for index, pointer in reversed(list(enumerate(pointers))):
            if len(versions) < count and (index == 0 or pointers[index - 1].last_version < before):
                page = await self.read_page(pointer)
                versions[:0] = [v for v in page.versions if v.manifest.version < before]
        return [version.manifest for version in versions[-count:]]

    async def archive_round(
        self, snapshot: Snapshot, round_: Round, versions: list[Version], sealed_details: bytes
    ) -> None:
        """Move the oldest round, the audit log and the oldest `versions` out of etcd.

        Raises ApiError.
        """
        number, pointers = round_.number, list_pointers(snapshot)
        uploads = snapshot.get_all(records.UPLOADS.select_round(number))
        runs = snapshot.get(records.KEY_INDEX) or []
        audit_names = set(snapshot.get_all(records.AUDIT_LOG))
        audit_records = get_live_audit_records(snapshot)
        page = ArchivePage(records.FORMAT_VERSION, [], [])
        if previous := snapshot.get(records.ARCHIVE, publication.get_page_index(number)):
            page = await self.read_page(previous)
        receipts_name, receipt_copies = await self.write_receipts(
            number,
            {name: upload.encrypted_receipt for name, upload in uploads.items()},
            sealed_details,
        )
        runs, run_copies = await extend_index(
            self._blobs, runs, [(upload.key_digest, number) for upload in uploads.values()], number
        )
        name, page_copies = await self.write_page(
            [*page.rounds, ArchivedRound(round_, len(uploads), receipts_name.sha256)],
            page.audit_records + audit_records,
            page.versions + versions,
        )
        last_version = pointers[-1].last_version if pointers else 0
        if versions:
            last_version = versions[-1].manifest.version
        await self._store.run_transaction(
            publication.archive_round,
            ArchivePointer(number, last_version, name.sha256),
            runs,
            audit_names,
            versions,
            [receipt_copies, *run_copies, page_copies],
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
