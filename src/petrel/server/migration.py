"""Moving the metadata and the archive to the current format, after an upgrade."""

import asyncio
from datetime import UTC, datetime

import msgspec
import structlog
from msgspec.structs import replace

from petrel.etcd.store import MetadataStore
from petrel.metadata import records
from petrel.metadata.cluster import migrations
from petrel.metadata.cluster.epochs import Acknowledgements
from petrel.metadata.cluster.migrations import Fields
from petrel.metadata.records import ArchivedRound, ArchivePointer, Version
from petrel.metadata.rounds.queries import RoundRule
from petrel.placement.membership import Membership
from petrel.protocol.messages import Receipt
from petrel.server.blobs.archive import Archive, get_page_name, get_receipts_name, list_pointers
from petrel.server.blobs.key_index import extend_index
from petrel.server.blobs.receipts import compute_key_digests, encrypt_receipt
from petrel.server.blobs.replicated_blobs import ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.storage.encryption import Keyring

CONCURRENT_ROUND_COUNT = 8

logger = structlog.get_logger()


class _PlaintextReceipts(msgspec.Struct):
    receipts: dict[str, msgspec.Raw]


class _Format1Entry(msgspec.Struct):
    round: migrations.Format1Round


class _Format1Page(msgspec.Struct):
    rounds: list[_Format1Entry]


class Migration:
    """Any number of nodes may run it at once, and it resumes after an interruption."""

    def __init__(
        self,
        store: MetadataStore,
        blobs: ReplicatedBlobs,
        archive: Archive,
        keyring: Keyring,
        membership: Membership,
        rule: RoundRule,
    ) -> None:
        self._store = store
        self._blobs = blobs
        self._archive = archive
        self._keyring = keyring
        self._membership = membership
        self._rule = rule
        self._round_slots = asyncio.Semaphore(CONCURRENT_ROUND_COUNT)

    async def migrate_cluster(self) -> None:
        """Return once the stored data has the current format. Raises ApiError."""
        cluster = (await self._store.read_snapshot()).get(records.CLUSTER)
        if cluster is None:
            return
        if cluster.format_version == 1:
            await self._convert_format_1()
        while await self._store.run_transaction(migrations.convert_next_batch):
            pass
        await self._store.run_transaction(
            migrations.finish_migration, self._rule, datetime.now(UTC)
        )
        logger.info("migration finished", format_version=records.FORMAT_VERSION)

    async def _convert_format_1(self) -> None:
        store = self._store
        for number in (await store.read_snapshot()).get_all_encoded(records.ROUNDS):
            await store.run_transaction(migrations.extract_version, number)
            uploads = records.UPLOADS.select_round(int(number))
            while await store.run_transaction(
                migrations.convert_records, uploads, self._convert_upload
            ):
                pass
        while await self._convert_next_page():
            pass
        await store.run_transaction(migrations.record_first_membership, self._membership)
        while await store.run_transaction(migrations.add_checksums):
            pass

    def _convert_upload(self, upload: Fields) -> Fields:
        if "receipt" not in upload:
            return upload
        key_digest, encrypted = self._convert_receipt(msgspec.json.encode(upload["receipt"]))
        return {name: value for name, value in upload.items() if name != "receipt"} | {
            "encrypted_receipt": encrypted,
            "key_digest": key_digest,
            "saved_at": upload["receipt"]["saved_at"],
        }

    def _convert_receipt(self, document: bytes) -> tuple[str, bytes]:
        """Return the receipt's key digest and its ciphertext."""
        receipt = msgspec.json.decode(document, type=Receipt)
        key_digest = compute_key_digests(self._keyring, receipt.site, receipt.idempotency_key)[1]
        return key_digest, encrypt_receipt(self._keyring, document)

    async def _convert_next_page(self) -> bool:
        """Convert the oldest page that the key index lacks; return whether there was one."""
        snapshot = await self._store.read_snapshot()
        runs = snapshot.get(records.KEY_INDEX) or []
        indexed_round = runs[-1].last_round if runs else 0
        previous = next((p for p in list_pointers(snapshot) if p.last_round > indexed_round), None)
        if previous is None:
            return False
        page = await self._archive.read_page(previous)
        content = await self._blobs.read_range(get_page_name(previous))
        old_page = msgspec.json.decode(content, type=_Format1Page)
        versions = [entry.round.get_version() for entry in old_page.rounds]
        rounds, entries, copies = zip(
            *await asyncio.gather(*map(self._convert_round, page.rounds, versions)), strict=True
        )
        name, page_copies = await self._archive.write_page(
            list(rounds), page.audit_records, list(filter(None, versions))
        )
        runs, run_copies = await extend_index(
            self._blobs, runs, [entry for part in entries for entry in part], previous.last_round
        )
        await self._store.run_transaction(
            migrations.replace_archive_page,
            previous,
            ArchivePointer(previous.last_round, previous.last_version, name.sha256),
            runs,
            [*copies, page_copies, *run_copies],
            self._membership,
        )
        logger.info("archive migrated", last_round=previous.last_round)
        return True

    async def _convert_round(
        self, archived: ArchivedRound, version: Version | None
    ) -> tuple[ArchivedRound, list[tuple[str, int]], Acknowledgements]:
        """Return the round with encrypted receipts, its index entries and the receipts' holders."""

        def convert_receipts(content: bytes) -> dict[str, tuple[str, bytes]]:
            receipts = msgspec.json.decode(content, type=_PlaintextReceipts).receipts
            return {site: self._convert_receipt(bytes(raw)) for site, raw in receipts.items()}

        number = archived.round.number
        async with self._round_slots:
            content = await self._blobs.read_range(get_receipts_name(archived))
            converted = await run_on_cpu(convert_receipts, content)
            name, copies = await self._archive.write_receipts(
                number, {site: encrypted for site, (_, encrypted) in converted.items()}
            )
        entries = [(key_digest, number) for key_digest, _ in converted.values()]
        round_ = replace(archived.round, membership=self._membership)
        if version is not None:
            round_ = migrations.link_version(round_, version)
        return replace(archived, round=round_, receipts_sha256=name.sha256), entries, copies
