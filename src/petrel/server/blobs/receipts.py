"""Signed receipts, which are stored only encrypted, and their lookup by round or by key.

A receipt's digest of the body, its signature and its idempotency key would each let the reader of
a stolen disk confirm a guessed upload.
"""

import hashlib
from dataclasses import dataclass

import msgspec

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.records import Round
from petrel.metadata.rounds import attempts
from petrel.protocol.errors import NotFoundError
from petrel.protocol.messages import Receipt
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.key_index import find_indexed_round
from petrel.server.blobs.replicated_blobs import LostFileError, ReplicatedBlobs
from petrel.server.concurrency import run_on_cpu
from petrel.storage.encryption import Keyring
from petrel.storage.key_runs import DIGEST_SIZE

ENCRYPTION_PURPOSE = "receipt"


@dataclass(frozen=True)
class StoredReceipt:
    """A signed receipt in its original bytes, and the round that it belongs to."""

    document: bytes
    round: Round

    def encode_with_state(self) -> bytes:
        """Return the document with the unsigned fields that describe its round."""
        fields = {"round_state": self.round.state} | (
            {"teacher_version": self.round.teacher_version} if self.round.is_published else {}
        )
        signed_fields = msgspec.json.decode(self.document, type=dict[str, msgspec.Raw])
        return msgspec.json.encode({**signed_fields, **fields})

    def encode_for_retry(self) -> bytes:
        """Return the original document; if the upload counts in no round, also say so."""
        return self.encode_with_state() if self.round.is_abandoned else self.document


def compute_key_digests(keyring: Keyring, site_name: str, idempotency_key: str) -> dict[int, str]:
    """Return the digest under each cluster secret, by the secret's first round."""
    key_sha256 = hashlib.sha256(idempotency_key.encode()).hexdigest()
    digests = keyring.compute_digests("idempotency-key", key_sha256 + site_name)
    return {first_round: digest[:DIGEST_SIZE].hex() for first_round, digest in digests.items()}


def encrypt_receipt(keyring: Keyring, document: bytes) -> bytes:
    return keyring.seal(ENCRYPTION_PURPOSE, document)


async def read_sparse_findings(
    snapshot: Snapshot, round_number: int, keyring: Keyring
) -> dict[str, list[str]]:
    """Return the `sparse_findings` of each receipt that has some, by site name."""
    uploads = dict(snapshot.get_all(records.UPLOADS.select_round(round_number)))

    def decode_receipts() -> dict[str, list[str]]:
        documents = (
            keyring.unseal(ENCRYPTION_PURPOSE, u.encrypted_receipt) for u in uploads.values()
        )
        receipts = (msgspec.json.decode(document, type=Receipt) for document in documents)
        return {each.site: list(each.sparse_findings) for each in receipts if each.sparse_findings}

    return await run_on_cpu(decode_receipts)


class Receipts:
    """Each lookup is as current as the last linearizable read before it. All raise ApiError."""

    def __init__(
        self, store: MetadataStore, blobs: ReplicatedBlobs, archive: Archive, keyring: Keyring
    ) -> None:
        self._store = store
        self._blobs = blobs
        self._archive = archive
        self._keyring = keyring

    async def find_receipt(
        self, site_name: str, round_number: int
    ) -> tuple[Round | None, StoredReceipt | None]:
        """Return the round if it has opened, and the site's receipt in it if there is one."""
        round_, encrypted = await self._archive.find_encrypted_receipt(
            self._store.snapshot, round_number, site_name
        )
        if round_ is None or encrypted is None:
            return round_, None
        return round_, StoredReceipt(self._keyring.unseal(ENCRYPTION_PURPOSE, encrypted), round_)

    async def get_receipt(self, site_name: str, round_number: int) -> StoredReceipt:
        """Return a receipt that is known to have been issued."""
        _, receipt = await self.find_receipt(site_name, round_number)
        if receipt is None:
            raise NotFoundError(f"the receipts of round {round_number} were lost in a restore")
        return receipt

    async def has_receipt(self, receipt: Receipt) -> bool:
        """Whether its upload is saved in its round. The key index saves reading an archive."""
        if await self.find_saved_round(receipt.site, receipt.idempotency_key) == receipt.round:
            return True
        try:
            _, stored = await self.find_receipt(receipt.site, receipt.round)
        except LostFileError:  # A restore has kept the round, and lost its receipts file.
            return True
        own = msgspec.json.decode(stored.document, type=Receipt) if stored else None
        return own is not None and own.idempotency_key == receipt.idempotency_key

    async def find_saved_round(self, site_name: str, idempotency_key: str) -> int | None:
        """Return the round in which the site saved an upload with this key, however long ago."""
        snapshot = self._store.snapshot
        digests = compute_key_digests(self._keyring, site_name, idempotency_key).values()
        if round_number := attempts.find_saved_round(snapshot, site_name, digests):
            return round_number
        runs = snapshot.get(records.KEY_INDEX) or []
        for digest in digests:
            if round_number := await find_indexed_round(self._blobs, runs, digest):
                return round_number
        return None
