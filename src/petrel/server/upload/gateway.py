"""The life of upload attempts on this node: registration, commit, resumption and expiry."""

import secrets
import time
from collections.abc import AsyncIterator, Awaitable
from contextlib import asynccontextmanager
from dataclasses import replace
from datetime import UTC, datetime
from typing import TypeVar

import msgspec
import structlog

from petrel.aggregation import create_vote_hasher
from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import attempts, records
from petrel.metadata.attempts import AlreadySaved, UploadRequest
from petrel.metadata.records import Attempt, ProxySet, Round, SavedUpload, Site
from petrel.metadata.rounds import get_newest_round
from petrel.placement.membership import Membership
from petrel.protocol.errors import (
    ApiError,
    ErrorCode,
    NotDurableError,
    OutcomeUnconfirmedError,
    StorageFullError,
)
from petrel.protocol.messages import PROXY_SET_HEADER, Receipt
from petrel.protocol.upload_body import MAGIC_BY_MEDIA_TYPE, get_max_body_size
from petrel.protocol.votes import get_rounding_phase
from petrel.server.blobs.receipts import Receipts, encrypt_receipt
from petrel.server.cluster_keys import ClusterKeys
from petrel.server.fragments.reader import FragmentReader
from petrel.server.methods import UploadOutcome
from petrel.server.proxy_sets import ProxySets
from petrel.server.round_plans import RoundPlanner
from petrel.server.upload.adoption import restore_body
from petrel.server.upload.attempt_budget import AttemptBudget
from petrel.server.upload.body_reader import BodyReader
from petrel.server.upload.conversion import ConvertingPipeline
from petrel.server.upload.pipeline import Pipeline, PipelineResources
from petrel.server.upload.session import BodyDescription, UploadSession
from petrel.server.upload.states import Aborted, Storing, VerifyingRetry
from petrel.storage.encryption import Keyring

Outcome = TypeVar("Outcome")

# So many uploads begin at once, which lets slow senders start early. Each holds up to 1 MiB.
MAX_UNQUEUED_SESSION_COUNT = 96

logger = structlog.get_logger()


class Gateway:
    def __init__(
        self,
        proxy_sets: ProxySets,
        store: MetadataStore,
        receipts: Receipts,
        planner: RoundPlanner,
        resources: PipelineResources,
        fragments: FragmentReader,
        keyring: Keyring,
        keys: ClusterKeys,
        budget: AttemptBudget,
    ) -> None:
        self.sessions: dict[str, UploadSession] = {}
        """By attempt ID, from before the attempt's registration until it is no longer live."""
        self._proxy_sets = proxy_sets
        self._store = store
        self._receipts = receipts
        self._planner = planner
        self._resources = resources
        self._fragments = fragments
        self._peers = resources.peers
        self._keyring = keyring
        self._keys = keys
        self._budget = budget

    def find_proxy_set(self, body: BodyDescription) -> ProxySet:
        """Raises PROXY_SET_MISMATCH."""
        current = self._proxy_sets.get_current_set()
        if body.proxy_set_id is None:
            return current
        if (proxy_set := self._proxy_sets.find_set(body.proxy_set_id)) is None:
            raise ApiError(
                ErrorCode.PROXY_SET_MISMATCH,
                f"{PROXY_SET_HEADER} names no set of this cluster; expected {current.id}",
            )
        return proxy_set

    async def start_upload(
        self, request: UploadRequest, body: BodyDescription, previous_id: str | None = None
    ) -> UploadSession:
        """Register an attempt, unless the idempotency key has a receipt. Raises ApiError.

        It may adopt the stripes of the attempt `previous_id`, if that declared the same body.
        """
        self._keys.require_current_keys()
        max_body_size = get_max_body_size(*self.find_proxy_set(body).shape)
        if body.length is not None and body.length > max_body_size:
            raise ApiError(
                ErrorCode.BODY_TOO_LARGE,
                f"the body has {body.length} bytes; a float16 or float32 array of this proxy set "
                f"has at most {max_body_size}",
            )
        # A .npy body cannot be smaller than its cells, even if its length is unknown.
        min_length = body.length or (0 if body.media_type in MAGIC_BY_MEDIA_TYPE else max_body_size)
        self._budget.charge_start(request)
        self._budget.check_attempt(request.site_name, min_length, None)
        session = UploadSession(secrets.token_hex(16), request, body, max_body_size)
        self.sessions[session.attempt_id] = session
        holders = self._select_holders(get_newest_round(self._store.snapshot).membership)
        body_digest = self._compute_body_digest(request, body)
        attempt = Attempt(session.attempt_id, self._peers.node_index, holders, body_digest)
        async with self._continue_at(session, 0):
            admission = await self._decide_unless_saved(
                request,
                self._store.run_optimistic_transaction(attempts.register_attempt, request, attempt),
            )
            if isinstance(admission, AlreadySaved):
                session.change_state(VerifyingRetry(admission.round_number))
            else:
                await self._start_storing(session, attempt, previous_id, *admission)
                self._budget.check_attempt(request.site_name, min_length, attempt.id)
        return session

    async def admit_body(self, attempt_id: str) -> None:
        """Precedes the first read of a body, which waits in its socket under overload."""
        session = self.sessions.get(attempt_id)
        if session and session.offset == 0 and len(self.sessions) > MAX_UNQUEUED_SESSION_COUNT:
            await session.wait_for_admission()

    async def append_chunk(
        self,
        session: UploadSession,
        offset: int,
        chunk: bytes,
        is_last: bool,
        may_advance: bool = False,
    ) -> UploadOutcome:
        """Take the bytes at `offset`; after the last ones, return the receipt. Raises ApiError.

        With `may_advance`, adopted stripes may move the offset past the chunk.
        """
        async with self._continue_at(session, offset):
            await self._abort_if_round_closed(session)
            await session.add_chunk(chunk)
            if not is_last:
                if may_advance:
                    await self._adopt_stripes(session)
                return UploadOutcome(session.get_progress())
            receipt, is_retry = await self._save_upload(session)
            session.end()
            return UploadOutcome(session.get_progress(), receipt, is_retry)

    async def expire_attempts(self) -> None:
        """End sessions that are idle or no longer live, and abort attempts without a session."""
        sessions = [session for session in self.sessions.values() if not session.is_busy]
        # A read includes the registration of `sessions`. The aborts below are conditional.
        snapshot = self._store.snapshot
        if not all(_is_live(snapshot, session) for session in sessions):
            snapshot = await self._store.read_snapshot()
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
                if session.is_storing:
                    session.change_state(Aborted())
                try:
                    attempts.check_request(snapshot, session.request)
                except ApiError as error:
                    name, key = session.request.site_name, session.request.idempotency_key
                    is_saved = await self._receipts.find_saved_round(name, key) is not None
                    if not is_saved and not session.is_busy:
                        session.end(error)
            if not session.is_storing:
                self.sessions.pop(session.attempt_id, None)
        for attempt_id in site_by_attempt.keys() - self.sessions.keys():
            await self._store.run_transaction(
                attempts.abort_attempt, round_.number, site_by_attempt[attempt_id], attempt_id
            )

    @asynccontextmanager
    async def _continue_at(self, session: UploadSession, offset: int) -> AsyncIterator[None]:
        async with session.continue_at(offset):
            try:
                yield
            except ApiError as error:
                self._budget.record_failure(session.request, session.attempt_id, error.code)
                raise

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

    async def _start_storing(
        self,
        session: UploadSession,
        attempt: Attempt,
        previous_id: str | None,
        round_: Round,
        site: Site,
    ) -> None:
        self._check_holders(attempt.holders, round_.membership)
        pipeline = await self._create_pipeline(session.body, round_, site, attempt)
        previous = attempts.find_predecessor(
            self._store.snapshot, session.request, attempt, previous_id
        )
        predecessor = (
            self._planner.describe_attempt(round_, site.index, previous) if previous else None
        )
        session.change_state(Storing(site.index, pipeline, predecessor))

    async def _create_pipeline(
        self, body: BodyDescription, round_: Round, site: Site, attempt: Attempt
    ) -> Pipeline:
        plan, proxy_set = self._planner.get_plan(round_), self.find_proxy_set(body)
        image_count, finding_count = proxy_set.shape
        geometry = replace(plan.geometry, image_count=image_count, finding_count=finding_count)
        arguments = (
            self._resources,
            plan,
            await self._planner.load_sample_indices(round_),
            self._planner.describe_attempt(round_, site.index, attempt),
            BodyReader(geometry, body.media_type, body.length, get_rounding_phase(site.index)),
            create_vote_hasher(self._keyring.get_secret(round_.number)),
        )
        if proxy_set.id == plan.proxy_set.id:
            return Pipeline(*arguments)
        mapping = await self._proxy_sets.load_mapping(proxy_set, plan.proxy_set)
        return ConvertingPipeline(*arguments, mapping)

    def _compute_body_digest(self, request: UploadRequest, body: BodyDescription) -> str | None:
        """Without a declared SHA-256, nothing would verify adopted bytes."""
        if body.sha256 is None:
            return None
        declaration = f"{request.key_digest}/{body.sha256}/{body.length}/{body.media_type}"
        return self._keyring.compute_digest("body", declaration)[:16].hex()

    async def _abort_if_round_closed(self, session: UploadSession) -> None:
        """Under overload a session is always busy, so `expire_attempts` never ends it."""
        round_ = self._store.snapshot.get(records.ROUNDS, session.request.round_number)
        if session.is_storing and round_ is not None and not round_.is_open:
            session.change_state(Aborted())
            await self._resolve_aborted_attempt(session.request)

    async def _adopt_stripes(self, session: UploadSession) -> None:
        state = session.state
        if isinstance(state, Storing) and state.predecessor and state.pipeline.reader.can_restore:
            session.change_state(replace(state, predecessor=None))
            offset, reader = session.offset, state.pipeline.reader
            async for chunk in restore_body(self._fragments, state.predecessor, reader, offset):
                await session.add_chunk(chunk)
            logger.info(
                "stripes adopted", site=session.request.site_name, size=session.offset - offset
            )

    def _select_holders(self, membership: Membership) -> tuple[int, ...]:
        """Return the writable members, without the suspended ones if the others suffice."""
        writable = [
            node for node in self._peers.list_writable_nodes() if node in membership.node_ids
        ]
        preferred = [node for node in writable if not self._peers.is_suspended(node)]
        return tuple(preferred if len(preferred) >= membership.copy_count else writable)

    def _check_holders(self, holders: tuple[int, ...], membership: Membership) -> None:
        if not set(holders).issubset(membership.node_ids):
            raise NotDurableError(f"nodes {holders} are not all in membership {membership.version}")
        if len(holders) < membership.copy_count:
            is_full = len(self._peers.list_operational_nodes()) >= membership.copy_count
            error_type = StorageFullError if is_full else NotDurableError
            raise error_type(
                f"{len(holders)} nodes can store data, and an upload needs {membership.copy_count}"
            )

    async def _save_upload(self, session: UploadSession) -> tuple[bytes, bool]:
        """Return the receipt, and whether an earlier attempt created it."""
        request, sha256 = session.request, session.verify_digest()
        match session.state:
            case Storing() as storing:
                outcome = await self._commit_upload(session, storing, sha256)
            case VerifyingRetry(saved_round):
                outcome = AlreadySaved(saved_round)
            case _:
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
        self, session: UploadSession, storing: Storing, sha256: str
    ) -> bytes | AlreadySaved:
        request, layout = session.request, storing.pipeline.layout
        try:
            vote_digest, acknowledgements = await storing.pipeline.finish_body(session.priority)
        except NotDurableError:
            snapshot = await self._store.read_snapshot()
            if session.attempt_id in attempts.list_needed_attempts(snapshot, request.round_number):
                raise
            return await self._resolve_aborted_attempt(request)
        # The receipt counts only if its round is still the open one.
        proxy_set, current = self.find_proxy_set(session.body), self._proxy_sets.get_current_set()
        unsigned = Receipt(
            request.site_name,
            request.round_number,
            request.idempotency_key,
            proxy_set.id,
            sha256,
            datetime.now(UTC),
            None if current.id == proxy_set.id else current.id,
        )
        document = msgspec.json.encode(self._keys.sign_document(unsigned))
        upload = SavedUpload(
            encrypt_receipt(self._keyring, document),
            request.key_digest,
            unsigned.saved_at,
            storing.site_index,
            session.attempt_id,
            list(layout.holders),
            layout.data_fragment_count,
            vote_digest,
        )
        try:
            earlier = await self._store.run_optimistic_transaction(
                attempts.commit_attempt, request, upload, acknowledgements, layout.is_durable
            )
        except OutcomeUnconfirmedError:
            raise
        except ApiError:
            if archived := await self._find_archived_upload(request):
                return archived
            raise
        return earlier or document

    async def _find_archived_upload(self, request: UploadRequest) -> AlreadySaved | None:
        """A refused commit may repeat one that succeeded in a round that has since left etcd."""
        try:
            number = await self._receipts.find_saved_round(
                request.site_name, request.idempotency_key
            )
        except ApiError as error:
            raise OutcomeUnconfirmedError(f"{error.detail}; repeat the same request") from error
        return None if number is None else AlreadySaved(number)


def _is_live(snapshot: Snapshot, session: UploadSession) -> bool:
    table = records.ATTEMPTS.select_round(get_newest_round(snapshot).number)
    live_attempts = snapshot.get(table, session.request.site_name) or []
    return any(attempt.id == session.attempt_id for attempt in live_attempts)
