"""The routes on which a site presents the newest version, receipt and signing key that it has."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from datetime import datetime
from typing import TypeVar

import structlog
from aiohttp import web
from msgspec.structs import replace

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.recovery import forks
from petrel.metadata.recovery.high_water_marks import is_in_lost_page
from petrel.metadata.rounds.queries import RoundRule
from petrel.protocol.errors import ApiError, ErrorCode, InvalidInputError, VerificationError
from petrel.protocol.messages import Manifest, Receipt, SeenReceipt, SeenVersion
from petrel.protocol.recovery.forks import Fork, LostReceipt
from petrel.protocol.signatures import decode_document, find_signer
from petrel.protocol.signing_keys import SeenKey, SigningKey
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.receipts import Receipts
from petrel.server.blobs.retractions import list_retractions
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.http.access import ALL_ROLES, SITES, Caller
from petrel.server.http.admission import MAX_SITE_BODY_BYTES, read_json_body
from petrel.server.http.openapi import Content
from petrel.server.http.routes import route

Document = TypeVar("Document", Manifest, Receipt)

logger = structlog.get_logger()


@dataclass(frozen=True)
class SeenVersionHandlers:
    store: MetadataStore
    archive: Archive
    receipts: Receipts
    keys: ClusterKeys
    rule: RoundRule
    fetch_fork_time: Callable[[], Awaitable[datetime]]

    @route(
        "POST",
        "/v1/teachers/seen",
        ALL_ROLES,
        raw_body=Content("The manifest, as it was served.", Manifest),
    )
    async def check_seen_version(self, request: web.Request, caller: Caller) -> SeenVersion:
        """Present the newest manifest seen.

        If the cluster signed it and lacks it, the answer is `history_forked`, and publication
        stops.
        """
        body = await read_json_body(request, MAX_SITE_BODY_BYTES)
        return await self.present_manifest(body, caller.name, "this site")

    async def present_manifest(
        self, body: bytes, reporter: str, holder: str, is_from_witness: bool = False
    ) -> SeenVersion:
        """`reporter` is for the fork's record, and `holder` for the error message."""
        manifest = _decode_document(body, Manifest, self.store.task)
        # The read must follow the body, whose version may be newer than the request's headers.
        snapshot = await self.store.read_snapshot()
        own = await self.archive.find_manifest(snapshot, manifest.version)
        if own is not None and bytes.fromhex(own.signature) == bytes.fromhex(manifest.signature):
            return SeenVersion(manifest.version, is_lost=False)
        fork = Fork(manifest, reporter, await self.fetch_fork_time())
        subject = f"{holder} saw version {manifest.version}"
        is_lost = await self._record_loss(body, manifest, fork, subject, is_from_witness)
        return SeenVersion(manifest.version, is_lost)

    @route(
        "POST",
        "/v1/receipts/seen",
        SITES,
        raw_body=Content("The receipt, as it was served.", Receipt),
    )
    async def check_seen_receipt(self, request: web.Request, caller: Caller) -> SeenReceipt:
        """Present the caller's last receipt.

        If the cluster signed it and lacks it, the answer is `history_forked`, and publication
        stops.
        """
        body = await read_json_body(request, MAX_SITE_BODY_BYTES)
        receipt = _decode_document(body, Receipt, self.store.task)
        if receipt.site != caller.name:
            raise InvalidInputError(f"the receipt's site is not the caller, {caller.name!r}")
        await self.store.read_snapshot()
        if await self.receipts.has_receipt(receipt):
            return SeenReceipt(receipt.round, is_lost=False)
        lost = LostReceipt(receipt.round, receipt.saved_at, receipt.history_id)
        fork = Fork(None, caller.name, await self.fetch_fork_time(), receipt=lost)
        subject = f"this site has a receipt for its upload to round {receipt.round}"
        return SeenReceipt(receipt.round, await self._record_loss(body, receipt, fork, subject))

    @route("POST", "/v1/signing-keys/seen", ALL_ROLES)
    async def check_seen_key(self, caller: Caller, body: SeenKey) -> SigningKey:
        """Present the newest signing key seen.

        If the cluster has lost that rotation, the answer is `history_forked`, and it stops signing.
        """
        return await self.present_key(body, caller.name)

    async def present_key(self, seen: SeenKey, reporter: str) -> SigningKey:
        key = seen.signing_key
        if not self.keys.is_key_endorsed(seen):
            raise ApiError(
                ErrorCode.INVALID_SIGNATURE, "this node's authority endorsed no such key"
            )
        now = await self.fetch_fork_time()

        def record_key(transaction: Transaction) -> bool:
            # An acknowledgement can add a generation between two evaluations.
            replaced_keys = self.keys.list_replaced_keys()
            return forks.record_endorsed_key(transaction, key, replaced_keys, reporter, now)

        if await self.store.run_transaction(record_key):
            raise ApiError(
                ErrorCode.HISTORY_FORKED,
                f"the cluster has lost the rotation of its keys at round {key.first_round}, and "
                "waits until an operator runs `petrel teacher acknowledge-fork`",
            )
        return key

    async def _record_loss(
        self,
        body: bytes,
        document: Document,
        fork: Fork,
        subject: str,
        is_from_witness: bool = False,
    ) -> bool:
        """Return `is_lost` for a document that the cluster lacks, or raise the evidence's error."""
        snapshot = self.store.snapshot
        states = self.keys.classify_public_keys(is_from_witness)
        if (signer := find_signer(body, document, states)) is None:
            fork, is_lost = replace(fork, is_confirmed=False), forks.is_acknowledged(snapshot, fork)
        elif is_in_lost_page(snapshot, fork.seen_version):
            return False
        else:
            lost_key = signer if states[signer] == "unused" else None
            fork = replace(fork, is_confirmed=states[signer] != "retired", lost_key=lost_key)
            retractions = await list_retractions(self.archive, snapshot) if fork.manifest else []
            is_lost = await self.store.run_transaction(
                forks.record_lost_document,
                fork,
                snapshot.get(records.KEYS),
                self.rule,
                retractions,
                signer,
            )
            if not (is_lost or fork.is_confirmed) and (
                recorded := self.store.snapshot.get(records.FORK)
            ):
                is_proof = (recorded.manifest, recorded.receipt) == (fork.manifest, fork.receipt)
                fork = replace(fork, is_confirmed=is_proof)
        if is_lost:
            return True
        if not fork.is_confirmed:
            raise ApiError(
                ErrorCode.INVALID_SIGNATURE,
                f"{subject}, which the cluster lacks, and no current key signed the site's copy. "
                "Tell the operator: the cluster may have lost its history",
            )
        logger.error("history forked", evidence=fork.describe_evidence())
        raise ApiError(
            ErrorCode.HISTORY_FORKED,
            f"{subject}, which the cluster has lost, probably in a restore. Publication has "
            "stopped until an operator runs `petrel teacher acknowledge-fork`",
        )


def _decode_document(body: bytes, document_type: type[Document], task: str) -> Document:
    try:
        document = decode_document(body, document_type)
    except VerificationError as error:
        raise InvalidInputError(str(error)) from error
    if document.task != task:
        raise InvalidInputError(f"the document's task is {document.task[:60]!r}; expected {task!r}")
    time = document.saved_at if isinstance(document, Receipt) else document.published_at
    if time.tzinfo is None:
        raise InvalidInputError(f"the document's time is {time}; expected a UTC offset")
    return document
