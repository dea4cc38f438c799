"""The routes on which a site presents the newest version and signing key that it saw."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from datetime import datetime

import msgspec
import structlog
from aiohttp import web
from msgspec.structs import replace

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Transaction
from petrel.metadata import records
from petrel.metadata.forks import (
    record_endorsed_key,
    record_lost_version,
    record_unconfirmed_evidence,
)
from petrel.metadata.high_water_marks import find_lost_history, is_in_lost_page
from petrel.metadata.lost_retractions import record_lost_retraction
from petrel.metadata.rounds import RoundRule, get_newest_round
from petrel.protocol.admin_messages import Fork
from petrel.protocol.errors import ApiError, ErrorCode, InvalidInputError
from petrel.protocol.messages import Manifest, SeenVersion
from petrel.protocol.signatures import find_signer
from petrel.protocol.signing_keys import SeenKey, SigningKey
from petrel.server.blobs.archive import Archive
from petrel.server.blobs.retractions import list_retractions
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.http.access import ALL_ROLES, Caller
from petrel.server.http.admission import MAX_SITE_BODY_BYTES, read_json_body
from petrel.server.http.openapi import Content
from petrel.server.http.routes import route

logger = structlog.get_logger()


@dataclass(frozen=True)
class SeenVersionHandlers:
    store: MetadataStore
    archive: Archive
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
        try:
            manifest = msgspec.json.decode(body, type=Manifest)
            signature = bytes.fromhex(manifest.signature)
        except (ValueError, RecursionError) as error:
            raise InvalidInputError(f"invalid manifest: {error}") from error
        # The read must follow the body, whose version may be newer than the request's headers.
        snapshot = await self.store.read_snapshot()
        own = await self.archive.find_manifest(snapshot, manifest.version)
        if own is not None and bytes.fromhex(own.signature) == signature:
            return SeenVersion(manifest.version, is_lost=False)
        generations = self.store.snapshot.get(records.KEYS)
        states = self.keys.classify_public_keys(get_newest_round(snapshot).number)
        signer = find_signer(body, manifest, states)
        if signer is not None and is_in_lost_page(snapshot, manifest.version):
            return SeenVersion(manifest.version, is_lost=False)
        fork = Fork(manifest, caller.name, await self.fetch_fork_time())
        retractions = await list_retractions(self.archive, snapshot) if signer else []
        if signer is None or states[signer] == "retired":
            # This is no proof, so it must not raise the privacy loss of a known lost history.
            unconfirmed = replace(fork, is_confirmed=False)
            if lost := find_lost_history(snapshot, manifest.version):
                if signer is not None:
                    await self.store.run_transaction(
                        record_lost_retraction, unconfirmed, lost, retractions
                    )
                return SeenVersion(manifest.version, is_lost=True)
            if signer is not None:
                await self.store.run_transaction(
                    record_unconfirmed_evidence, unconfirmed, self.rule
                )
            raise ApiError(
                ErrorCode.INVALID_SIGNATURE,
                f"the cluster lacks version {manifest.version} as this site saw it, and no current "
                "key signed the site's copy. Tell the operator: the cluster may have lost its "
                "history",
            )
        if states[signer] == "unused":
            fork = replace(fork, lost_key=signer)
        if await self.store.run_transaction(
            record_lost_version, fork, generations, self.rule, retractions
        ):
            return SeenVersion(manifest.version, is_lost=True)
        logger.error("history forked", version=manifest.version, reporter=caller.name)
        raise ApiError(
            ErrorCode.HISTORY_FORKED,
            f"this site saw version {manifest.version}, which the cluster has lost, probably in a "
            "restore. Publication has stopped until an operator runs "
            "`petrel teacher acknowledge-fork`",
        )

    @route("POST", "/v1/signing-keys/seen", ALL_ROLES)
    async def check_seen_key(self, caller: Caller, body: SeenKey) -> SigningKey:
        """Present the newest signing key seen.

        If the cluster has lost that rotation, the answer is `history_forked`, and it stops signing.
        """
        key = body.signing_key
        if not self.keys.is_key_endorsed(body):
            raise ApiError(
                ErrorCode.INVALID_SIGNATURE, "this node's authority endorsed no such key"
            )
        now = await self.fetch_fork_time()

        def record_key(transaction: Transaction) -> bool:
            # An acknowledgement can add a generation between two evaluations.
            replaced_keys = self.keys.list_replaced_keys()
            return record_endorsed_key(transaction, key, replaced_keys, caller.name, now)

        if await self.store.run_transaction(record_key):
            raise ApiError(
                ErrorCode.HISTORY_FORKED,
                f"the cluster has lost the rotation of its keys at round {key.first_round}, and "
                "waits until an operator runs `petrel teacher acknowledge-fork`",
            )
        return key
