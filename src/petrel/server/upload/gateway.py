"""The life of upload attempts on this node: registration, commit, resumption and expiry."""

import secrets
import time
from collections.abc import Awaitable
from datetime import UTC, datetime
from typing import TypeVar

import msgspec
import structlog
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from petrel.aggregation import create_vote_hasher
from petrel.etcd.store import MetadataStore
from petrel.metadata import attempts, records
from petrel.metadata.attempts import AlreadySaved, UploadRequest
from petrel.metadata.records import Attempt, Round, SavedUpload, Site
from petrel.metadata.rounds import get_newest_round
from petrel.placement.membership import Membership
from petrel.protocol.errors import ApiError, ErrorCode, NotDurableError, StorageFullError
from petrel.protocol.messages import Receipt
from petrel.protocol.signatures import sign_document
from petrel.protocol.upload_body import get_max_body_size
from petrel.server.blobs.receipts import Receipts, encrypt_receipt
from petrel.server.config import ProxySetConfig
from petrel.server.peer.methods import UploadOutcome
from petrel.server.round_plans import RoundPlanner
from petrel.server.upload.body_reader import BodyReader
from petrel.server.upload.pipeline import Pipeline, PipelineResources
from petrel.server.upload.session import BodyDescription, UploadSession
from petrel.storage.encryption import Keyring

Outcome = TypeVar("Outcome")

logger = structlog.get_logger()


class Gateway:
    def __init__(
        self,
        proxy_set: ProxySetConfig,
        store: MetadataStore,
        receipts: Receipts,
        planner: RoundPlanner,
        resources: PipelineResources,
        keyring: Keyring,
        signing_key: Ed25519PrivateKey,
    ) -> None:
        self.sessions: dict[str, UploadSession] = {}
        """By attempt ID, from before the attempt's registration until it is no longer live."""
        self.max_body_size = get_max_body_size(proxy_set.image_count, len(proxy_set.findings))
        self._proxy_set = proxy_set
        self._store = store
        self._receipts = receipts
        self._planner = planner
        self._resources = resources
        self._peers = resources.peers
        self._keyring = keyring
        self._signing_key = signing_key

    async def start_upload(self, request: UploadRequest, body: BodyDescription) -> UploadSession:
        """Register an attempt, unless the idempotency key has a receipt. Raises ApiError."""
        if body.length is not None and body.length > self.max_body_size:
            raise ApiError(
                ErrorCode.BODY_TOO_LARGE,
                f"the body has {body.length} bytes; a float16 or float32 array of this proxy set "
                f"has at most {self.max_body_size}",
            )
        session = UploadSession(secrets.token_hex(16), request, body)
        self.sessions[session.attempt_id] = session
        attempt = Attempt(session.attempt_id, self._peers.node_index)
        async with session.continue_at(0):
            admission = await self._decide_unless_saved(
                request,
                self._store.run_transaction(attempts.register_attempt, request, attempt),
            )
            if isinstance(admission, AlreadySaved):
                session.saved_round = admission.round_number
            else:
                self._create_pipeline(session, *admission)
        return session

    async def append_chunk(
        self, session: UploadSession, offset: int, chunk: bytes, is_last: bool
    ) -> UploadOutcome:
        """Take the bytes at `offset`; after the last ones, return the receipt. Raises ApiError."""
        async with session.continue_at(offset):
            await session.add_chunk(chunk, self.max_body_size)
            if not is_last:
                return UploadOutcome(session.get_progress())
            receipt, is_retry = await self._save_upload(session)
            session.end()
            return UploadOutcome(session.get_progress(), receipt, is_retry)

    async def expire_attempts(self) -> None:
        """End sessions that are idle or no longer live, and abort attempts without a session."""
        sessions = [session for session in self.sessions.values() if not session.is_busy]
        # A read includes the registration of `sessions`. The aborts below are conditional.
        snapshot = await self._store.read_snapshot() if sessions else self._store.snapshot
        round_ = get_newest_round(snapshot)
        site_by_attempt = {
            attempt.id: site_name
            for site_name, live in snapshot.get_all(
                records.ATTEMPTS.select_round(round_.number)
            ).items()
            for attempt in live
            if attempt.gateway_index == self._peers.node_index
        }
        idle_since = time.monotonic() - round_.settings.limits.idle_timeout_seconds
        for session in sessions:
            if session.is_busy:
                continue
            if session.active_at < idle_since:
                session.end()
            elif session.attempt_id not in site_by_attempt:
                session.stop_storing()
                try:
                    attempts.check_request(snapshot, session.request)
                except ApiError as error:
                    name, key = session.request.site_name, session.request.idempotency_key
                    is_saved = await self._receipts.find_saved_round(name, key) is not None
                    if not is_saved and not session.is_busy:
                        session.end(error)
            if session.pipeline is None:
                self.sessions.pop(session.attempt_id, None)
        for attempt_id in site_by_attempt.keys() - self.sessions.keys():
            await self._store.run_transaction(
                attempts.abort_attempt, round_.number, site_by_attempt[attempt_id], attempt_id
            )

    async def _decide_unless_saved(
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
        name, key = request.site_name, request.idempotency_key
        if saved_round := await self._receipts.find_saved_round(name, key):
            return AlreadySaved(saved_round)
        if isinstance(outcome, ApiError):
            raise outcome
        return outcome

    async def _resolve_aborted_attempt(self, request: UploadRequest) -> AlreadySaved:
        async def resolve_in_etcd() -> AlreadySaved:
            return attempts.resolve_aborted_attempt(await self._store.read_snapshot(), request)

        return await self._decide_unless_saved(request, resolve_in_etcd())

    def _create_pipeline(self, session: UploadSession, round_: Round, site: Site) -> None:
        holders = self._select_holders(round_.membership)
        plan = self._planner.get_plan(round_)
        redundancy = round_.settings.storage.redundancy
        data_count = plan.placement.choose_data_count(redundancy, len(holders))
        session.site_index = site.index
        session.pipeline = Pipeline(
            self._resources,
            plan,
            self._planner.describe_attempt(
                round_, site.index, session.attempt_id, holders, data_count
            ),
            BodyReader(plan.geometry, session.body.media_type, session.body.length),
            create_vote_hasher(self._keyring.cluster_secret),
        )

    def _select_holders(self, membership: Membership) -> list[int]:
        peers = self._peers
        writable = [node for node in peers.list_writable_nodes() if node in membership.node_ids]
        for holders in ([index for index in writable if not peers.is_suspended(index)], writable):
            if len(holders) >= membership.copy_count:
                return holders
        is_full = len(peers.list_operational_nodes()) >= membership.copy_count
        error_type = StorageFullError if is_full else NotDurableError
        raise error_type(
            f"{len(writable)} nodes can store data, and an upload needs {membership.copy_count}",
        )

    async def _save_upload(self, session: UploadSession) -> tuple[bytes, bool]:
        """Return the receipt, and whether an earlier attempt created it."""
        request, sha256 = session.request, session.verify_digest()
        if session.pipeline is not None:
            outcome = await self._commit_upload(session, session.pipeline, sha256)
        elif session.saved_round is not None:
            outcome = AlreadySaved(session.saved_round)
        else:
            outcome = await self._resolve_aborted_attempt(request)
        if isinstance(outcome, bytes):
            logger.info("upload saved", site=request.site_name, round=request.round_number)
            return outcome, False
        receipt = await self._receipts.get_receipt(request.site_name, outcome.round_number)
        if msgspec.json.decode(receipt.document, type=Receipt).sha256 != sha256:
            raise ApiError(
                ErrorCode.IDEMPOTENCY_KEY_REUSED,
                f"this idempotency key saved a different body in round {outcome.round_number}",
            )
        return receipt.encode_for_retry(), True

    async def _commit_upload(
        self, session: UploadSession, pipeline: Pipeline, sha256: str
    ) -> bytes | AlreadySaved:
        request, layout = session.request, pipeline.layout
        try:
            vote_digest, acknowledgements = await pipeline.finish_body()
        except NotDurableError:
            snapshot = await self._store.read_snapshot()
            if session.attempt_id in attempts.list_needed_attempts(snapshot, request.round_number):
                raise
            return await self._resolve_aborted_attempt(request)
        unsigned = Receipt(
            request.site_name,
            request.round_number,
            request.idempotency_key,
            self._proxy_set.id,
            sha256,
            datetime.now(UTC),
        )
        document = msgspec.json.encode(sign_document(unsigned, self._signing_key))
        upload = SavedUpload(
            encrypt_receipt(self._keyring, document),
            request.key_digest,
            unsigned.saved_at,
            session.site_index,
            session.attempt_id,
            list(layout.holders),
            layout.data_count,
            vote_digest,
        )
        earlier = await self._store.run_transaction(
            attempts.commit_attempt, request, upload, acknowledgements, layout.is_durable
        )
        return earlier or document
