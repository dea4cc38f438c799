"""Turning durable fragments into a receipt."""

from collections.abc import Awaitable, Callable
from datetime import datetime
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from petrel.aggregation.inputs import MIN_IMAGE_SHARE
from petrel.etcd.store import MetadataStore
from petrel.metadata.records import ProxySet, SavedUpload
from petrel.metadata.recovery.high_water_marks import get_history_id
from petrel.metadata.rounds import attempts
from petrel.metadata.rounds.attempts import AlreadySaved, UploadRequest
from petrel.protocol.errors import ApiError, ErrorCode, OutcomeUnconfirmedError
from petrel.protocol.messages import Receipt
from petrel.protocol.parts import parse_part_id
from petrel.protocol.sparse_votes import (
    describe_sparse_findings,
    select_sparse_findings,
)
from petrel.server.blobs.receipts import Receipts, encrypt_receipt
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.proxy_sets import ProxySets
from petrel.server.round_plans import StoredUpload
from petrel.server.upload.messages import StoredBody
from petrel.storage.encryption import Keyring

Outcome = TypeVar("Outcome")


class UploadSaver:
    """Its methods raise ApiError, which means "not saved" unless it is OUTCOME_UNKNOWN."""

    def __init__(
        self,
        store: MetadataStore,
        proxy_sets: ProxySets,
        receipts: Receipts,
        keyring: Keyring,
        keys: ClusterKeys,
        get_time: Callable[[], datetime],
    ) -> None:
        self._store = store
        self._proxy_sets = proxy_sets
        self._receipts = receipts
        self._keyring = keyring
        self._keys = keys
        self._get_time = get_time

    def check_keys(self) -> None:
        """Refuse an upload early if this node may not sign its receipt."""
        self._keys.require_current_keys()

    async def commit_upload(
        self,
        request: UploadRequest,
        site_index: int,
        proxy_set_id: str,
        sha256: str,
        upload: StoredUpload,
        body: StoredBody,
    ) -> bytes | AlreadySaved:
        """Return the receipt, unless another attempt has saved the idempotency key."""
        # The receipt counts only if its round is still the open one.
        current = self._proxy_sets.get_current_set()
        image_share, scored_set_number = await self._find_scored_set(request, proxy_set_id, current)
        unsigned = Receipt(
            request.site_name,
            request.round_number,
            request.idempotency_key,
            proxy_set_id,
            sha256,
            self._get_time(),
            None if current.id == parse_part_id(proxy_set_id)[0] else current.id,
            history_id=get_history_id(self._store.snapshot),
        )
        scorable_count = upload.layout.geometry.image_count * max(image_share, MIN_IMAGE_SHARE)
        sparse = select_sparse_findings(current.findings, body.vote_counts, scorable_count)
        unsigned = replace(
            unsigned, sparse_findings=tuple(sparse), warning=describe_sparse_findings(sparse)
        )
        document = msgspec.json.encode(self._keys.sign_document(unsigned))
        saved = SavedUpload(
            encrypt_receipt(self._keyring, document),
            request.key_digest,
            unsigned.saved_at,
            site_index,
            upload.name.attempt_id,
            list(upload.layout.holders),
            upload.layout.data_fragment_count,
            body.vote_digest,
            scored_set_number,
            image_share,
            body.stored_row_count,
        )
        try:
            earlier = await self._store.run_optimistic_transaction(
                attempts.commit_attempt,
                request,
                saved,
                body.acknowledgements,
                upload.layout.is_durable,
            )
        except OutcomeUnconfirmedError:
            raise
        except ApiError:
            # A refused commit may repeat one that succeeded in a round that has since left etcd.
            try:
                archived = await self.find_archived_upload(request)
            except ApiError as error:
                raise OutcomeUnconfirmedError(f"{error.detail}; repeat the same request") from error
            if archived:
                return archived
            raise
        return earlier or document

    async def _find_scored_set(
        self, request: UploadRequest, proxy_set_id: str, current: ProxySet
    ) -> tuple[float, int]:
        """Return the scored set's share of the images of `current`, and its number.

        The SDK converts scores to the round's set, so the body's set may be a larger one.
        """
        sets = self._proxy_sets
        number = request.scored_set_number
        scored = sets.get_scored_set(request.site_name) if number is None else sets.get_set(number)
        candidates = scored, sets.find_whole_set(proxy_set_id)
        return min([(await sets.load_image_share(s, current), s.number) for s in candidates if s])

    async def find_archived_upload(self, request: UploadRequest) -> AlreadySaved | None:
        number = await self._receipts.find_saved_round(request.site_name, request.idempotency_key)
        return None if number is None else AlreadySaved(number)

    async def decide_unless_saved(
        self, request: UploadRequest, decision: Awaitable[Outcome]
    ) -> Outcome | AlreadySaved:
        """Return or raise the outcome of `decision`, unless the key has an archived receipt.

        The index is searched last, so it has every round that left etcd before the decision.
        """
        outcome: Outcome | ApiError
        try:
            outcome = await decision
        except ApiError as error:
            outcome = error
        if archived := await self.find_archived_upload(request):
            return archived
        if isinstance(outcome, ApiError):
            raise outcome
        return outcome

    async def resolve_aborted_attempt(self, request: UploadRequest) -> AlreadySaved:
        """Return where another attempt has saved the key, or raise why it is not saved."""

        async def resolve_in_etcd() -> AlreadySaved:
            return attempts.resolve_aborted_attempt(await self._store.read_snapshot(), request)

        return await self.decide_unless_saved(request, resolve_in_etcd())

    async def read_original_receipt(
        self, request: UploadRequest, saved: AlreadySaved, sha256: str | None
    ) -> bytes:
        """Return the answer to a retry. With `sha256`, the saved body must have that digest."""
        receipt = await self._receipts.get_receipt(request.site_name, saved.round_number)
        if sha256 not in (None, msgspec.json.decode(receipt.document, type=Receipt).sha256):
            raise ApiError(
                ErrorCode.IDEMPOTENCY_KEY_REUSED,
                f"this idempotency key saved a different body in round {saved.round_number}",
            )
        return receipt.encode_for_retry()
