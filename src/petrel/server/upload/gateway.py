"""The decisions on this node's upload attempts: registration, holders, saving and expiry.

The bytes of an attempt never pass through here. One byte worker writes them (`writer.py`).
"""

import asyncio
import secrets
import time
from contextlib import AbstractAsyncContextManager, nullcontext
from dataclasses import dataclass, field, replace

import structlog

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.cluster import migrations
from petrel.metadata.records import Attempt, ProxySet, Round, Site
from petrel.metadata.rounds import attempts
from petrel.metadata.rounds.attempts import AlreadySaved, UploadRequest
from petrel.metadata.rounds.queries import get_limits, get_newest_round, list_rounds
from petrel.placement.membership import Membership
from petrel.protocol.errors import (
    ApiError,
    ErrorCode,
    ErrorRecord,
    NotDurableError,
    StorageFullError,
)
from petrel.protocol.messages import PROXY_SET_HEADER, UploadProgress
from petrel.protocol.part_rows import select_part_rows
from petrel.protocol.parts import parse_part_id
from petrel.protocol.proxy_set import CellMapping
from petrel.protocol.upload_body import MAGIC_BY_MEDIA_TYPE, create_upgrade_error, get_max_body_size
from petrel.protocol.votes import get_rounding_phase
from petrel.rpc.methods import NodeStatus
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import spawn_task
from petrel.server.fragments.reader import FragmentReader
from petrel.server.logs import bind_task_name
from petrel.server.methods.uploads import UploadOutcome
from petrel.server.processes.channel import WorkerLostError
from petrel.server.proxy_sets import ProxySets
from petrel.server.round_plans import RoundPlanner, StoredUpload
from petrel.server.upload.activity import ActivityMonitor
from petrel.server.upload.attempt_budget import AttemptBudget
from petrel.server.upload.holders import select_holders, select_omitted_holders
from petrel.server.upload.lost_attempts import LOSS_ERROR_CODES, LostAttempts
from petrel.server.upload.messages import AttemptPlan, BodyDescription, StoragePlan, UploadActivity
from petrel.server.upload.prefix_recovery import read_slices
from petrel.server.upload.saving import UploadSaver
from petrel.server.upload.session import create_missing_upload_error
from petrel.server.upload.weights import BACKLOG_SECONDS, SavedWeights, get_upload_weight
from petrel.server.upload.writer import AttemptWriter
from petrel.storage.encryption import Keyring

# An attempt of this age has shown whether its sender or the cluster limits it.
NEW_ATTEMPT_SECONDS = 1.0

logger = structlog.get_logger()


@dataclass(frozen=True)
class Registering:
    """The transaction that makes the attempt live is pending, or its writer has yet to start."""

    waiting_since: float


@dataclass(frozen=True)
class Storing:
    """The attempt is live. It may reuse the stripes of `predecessor`."""

    site_index: int
    plan: StoragePlan
    predecessor: StoredUpload | None


class Saving:
    """The body is complete, and only `save_upload` decides the outcome."""


class Aborted:
    """The body is only hashed, because the attempt that replaced this one may save the key."""


@dataclass
class LocalAttempt:
    """In the state AlreadySaved, the body is only hashed, for comparison with the receipt."""

    request: UploadRequest
    body: BodyDescription
    writer: AttemptWriter
    state: Registering | Storing | AlreadySaved | Saving | Aborted
    id: str
    started_at: float = field(default_factory=time.monotonic)


class Gateway:
    def __init__(
        self,
        peers: Peers,
        store: MetadataStore,
        proxy_sets: ProxySets,
        planner: RoundPlanner,
        fragments: FragmentReader,
        keyring: Keyring,
        budget: AttemptBudget,
        saver: UploadSaver,
    ) -> None:
        self._peers = peers
        self._store = store
        self._proxy_sets = proxy_sets
        self._planner = planner
        self._fragments = fragments
        self._keyring = keyring
        self._budget = budget
        self._saver = saver
        self._attempts: dict[str, LocalAttempt] = {}
        """By ID, from before the registration until the writer has ended the attempt."""
        self._id_prefix = secrets.token_hex(4)
        """It tells this process's attempts from those of other tasks and of earlier processes."""
        self._lost_attempts = LostAttempts()
        self._has_loaded_retries = False
        self._orphan_ids: set[str] = set()
        """Each counts as lost once, although a mirror without etcd keeps listing it."""
        self._saved_weights = SavedWeights()
        self.is_stopping = False
        """The attempts that a stop ends must stay live, so that the close waits for their sites."""
        self._activity = ActivityMonitor(self._id_prefix, self._end_attempts_of)
        self._conversion_lock = asyncio.Lock()
        """A body of another proxy set is in memory as a whole while it is converted."""

    def has_attempts(self) -> bool:
        return bool(self._attempts)

    def count_admitted_uploads(self) -> float:
        """Count the attempts that wait for the cluster, or may soon; not those of slow senders."""
        now, attempts = time.monotonic(), self._attempts.values()
        unsent = [attempt for attempt in attempts if not isinstance(attempt.state, Saving)]
        new_count = sum(
            attempt.started_at > now - NEW_ATTEMPT_SECONDS or isinstance(attempt.state, Registering)
            for attempt in unsent
        )
        count = min(len(unsent), new_count + self.count_waiting_uploads())
        # After a late poll, the peak includes slow senders, which must not hold it for ever.
        recent = [a for a in unsent if a.started_at > now - 2 * BACKLOG_SECONDS]
        peak_count = min(len(recent), new_count + self._activity.peak_waiting_count.get_value(now))
        mean_weight = sum(get_upload_weight(a.body) for a in recent) / max(1, len(recent))
        return max(
            count + len(attempts) - len(unsent),
            peak_count * mean_weight - self._saved_weights.get_recent_weight(now),
        )

    def is_upload_finished(self, site_name: str, round_number: int) -> bool:
        """Whether any node has saved the site's upload, or a later round has opened."""
        snapshot = self._store.snapshot
        revision = snapshot.get_revision(records.UPLOADS.select_round(round_number), site_name)
        # A node that is starting polls the others before its mirror has a round.
        return revision > 0 or any(round_number < each.number for each in list_rounds(snapshot))

    def has_attempt(self, attempt_id: str) -> bool:
        return attempt_id in self._attempts

    def count_waiting_uploads(self) -> int:
        """Return the count of the last `measure_activity`."""
        return self._activity.waiting_count if self._attempts else 0

    async def measure_activity(self) -> UploadActivity:
        """An attempt that the cluster has lost holds the close for RETRY_TIME from its loss."""
        activity, snapshot = await self._poll_writers(), self._store.snapshot
        if not migrations.is_current(snapshot):
            return activity
        self._record_orphans(snapshot)
        if (status := self._peers.statuses.get(self._peers.node_index)) and status.withdrawal_cause:
            # A hung disk can block a session and the mirror for good. As for a dead node, the
            # close waits for the sites that etcd's records name.
            return UploadActivity()
        retries = self._lost_attempts.find_awaited_retries(snapshot, time.monotonic())
        return activity._replace(awaited_retries=retries)

    def record_outage(self, started_at: float) -> None:
        """Count the attempts that this node's outage has interrupted as lost."""
        now = time.monotonic()
        self._lost_attempts.record_outage(started_at, now)
        for request in (attempt.request for attempt in self._attempts.values()):
            self._lost_attempts.record_loss(request.round_number, request.site_name, now)

    def _record_orphans(self, snapshot: Snapshot) -> None:
        """Record the live and the lost attempts of this node's earlier processes as lost."""
        stored = snapshot.get(records.AWAITED_RETRIES, self._peers.node_index)
        if stored and not self._has_loaded_retries:
            for site_name in stored.site_names:
                self._lost_attempts.record_loss(stored.round_number, site_name, time.monotonic())
        self._has_loaded_retries = True
        round_number = get_newest_round(snapshot).number
        for attempt_id, site_name in self._list_live_attempts(snapshot).items():
            if not attempt_id.startswith(self._id_prefix) and attempt_id not in self._orphan_ids:
                self._orphan_ids.add(attempt_id)
                self._lost_attempts.record_loss(round_number, site_name, time.monotonic())

    async def _poll_writers(self) -> UploadActivity:
        """Poll the writers, which also makes them end their idle attempts."""
        if not self._attempts:
            return UploadActivity()
        now, local_attempts = time.monotonic(), self._attempts.values()
        states = [attempt.state for attempt in local_attempts]
        return await self._activity.poll_writers(
            {attempt.writer for attempt in local_attempts},
            [now - state.waiting_since for state in states if isinstance(state, Registering)],
            get_limits(self._store.snapshot).idle_timeout_seconds,
        )

    def get_writer(self, attempt_id: str) -> AttemptWriter:
        """Raises UPLOAD_NOT_FOUND."""
        return self._get_attempt(attempt_id).writer

    async def start_upload(
        self,
        request: UploadRequest,
        body: BodyDescription,
        writer: AttemptWriter,
        queue_seconds: float = 0,
        previous_id: str | None = None,
        upgrade_cause: str | None = None,
    ) -> UploadOutcome:
        """Register an attempt for `writer`, unless the key has a receipt. Raises ApiError.

        A resumable upload then gets that receipt at once. The attempt may reuse the stripes of the
        attempt `previous_id`, if that declared the same body. `upgrade_cause` refuses a new upload.
        """
        self._saver.check_keys()
        max_body_size = get_max_body_size(*self._find_proxy_set(body).shape)
        # A .npy body cannot be smaller than its cells, even if its length is unknown.
        min_length = body.length or (0 if body.media_type in MAGIC_BY_MEDIA_TYPE else max_body_size)
        if min_length > max_body_size:
            raise ApiError(
                ErrorCode.BODY_TOO_LARGE,
                f"the body has {body.length} bytes; a float16 or float32 array of this proxy set "
                f"has at most {max_body_size}",
            )
        self._budget.charge_start(request)
        is_whole = parse_part_id(body.proxy_set_id or "")[1].is_whole
        part_count = 1 if is_whole else get_newest_round(self._store.snapshot).part.count
        self._budget.check_attempt(request.site_name, min_length, None, part_count)
        waiting_since = time.monotonic() - queue_seconds
        attempt_id = self._id_prefix + secrets.token_hex(12)
        attempt = LocalAttempt(request, body, writer, Registering(waiting_since), attempt_id)
        self._attempts[attempt.id] = attempt
        try:
            state = await self._register_attempt(attempt, previous_id)
            if isinstance(state, Storing):
                if upgrade_cause:
                    raise create_upgrade_error(upgrade_cause)
                self._budget.check_attempt(request.site_name, min_length, attempt.id, part_count)
            elif body.is_resumable:
                receipt = await self._saver.read_original_receipt(request, state, None)
                await self.record_end(attempt.id, None)
                return UploadOutcome(UploadProgress(attempt.id, 0, min_length), receipt, True)
            plan = AttemptPlan(
                attempt.id,
                request.site_name,
                body,
                max_body_size if body.length is None else body.length,
                time.monotonic() - waiting_since,
                state.plan if isinstance(state, Storing) else None,
            )
            progress = await writer.start_attempt(plan)
        except BaseException as error:
            self.end_attempt(attempt.id)
            await self.record_end(attempt.id, error.code if isinstance(error, ApiError) else None)
            raise
        attempt.state = state
        return UploadOutcome(progress)

    async def save_upload(self, attempt_id: str, sha256: str) -> tuple[bytes, bool]:
        """Return the receipt of a complete body, and whether an earlier attempt created it."""
        attempt = self._get_attempt(attempt_id)
        request, state, attempt.state = attempt.request, attempt.state, Saving()
        outcome: bytes | AlreadySaved
        match state:
            case Storing():
                outcome = await self._commit_upload(attempt, state, sha256)
            case AlreadySaved():
                outcome = state
            case _:
                outcome = await self._saver.resolve_aborted_attempt(request)
        if isinstance(outcome, AlreadySaved):
            return await self._saver.read_original_receipt(request, outcome, sha256), True
        self._saved_weights.add_weight(get_upload_weight(attempt.body), time.monotonic())
        with bind_task_name(self._store.task):
            logger.info("upload saved", site=request.site_name, round=request.round_number)
        return outcome, False

    async def read_recoverable_slices(
        self, attempt_id: str, stored_row_count: int | None, shards: range
    ) -> list[memoryview]:
        """Return the predecessor's slices of `shards`, or none if one is unreadable."""
        state = self._get_attempt(attempt_id).state
        if not isinstance(state, Storing) or state.predecessor is None:
            return []
        return await read_slices(
            self._fragments, state.predecessor.select_rows(stored_row_count), shards
        )

    async def suspend_holder(self, node_index: int) -> None:
        self._peers.suspend_node(node_index)

    def end_attempt(self, attempt_id: str, error: ApiError | None = None) -> None:
        """Have the writer end the attempt after its current chunk, and refuse the next one."""
        if attempt := self._attempts.get(attempt_id):
            record = None if error is None else ErrorRecord.from_error(error)
            spawn_task(attempt.writer.end_attempt(attempt_id, record))

    async def record_end(self, attempt_id: str, cause: ErrorCode | None) -> None:
        """Forget an attempt that has no writer any more. `expire_attempts` then aborts it."""
        if (attempt := self._attempts.pop(attempt_id, None)) is None:
            return
        request, now = attempt.request, time.monotonic()
        if cause is not None:
            self._budget.record_failure(request, attempt_id, cause)
        is_full = cause is ErrorCode.INSUFFICIENT_STORAGE
        if cause in LOSS_ERROR_CODES or (is_full and self._has_enough_holders()):
            self._lost_attempts.record_loss(request.round_number, request.site_name, now)
        else:
            self._lost_attempts.record_end(request.round_number, request.site_name, now)

    async def expire_attempts(self) -> None:
        """Stop the writing of attempts that are not live, and abort live ones without a writer."""
        storing = [a for a in self._attempts.values() if isinstance(a.state, Storing)]
        # A read includes the registration of `storing`. The aborts below are conditional.
        snapshot = self._store.snapshot
        live_attempts = self._list_live_attempts(snapshot)
        if any(attempt.id not in live_attempts for attempt in storing):
            snapshot = await self._store.read_snapshot()
            live_attempts = self._list_live_attempts(snapshot)
        for attempt in storing:
            if attempt.id not in live_attempts:
                await self._stop_attempt(snapshot, attempt)
        round_number = get_newest_round(snapshot).number
        self._record_orphans(snapshot)
        ended_ids = live_attempts.keys() - self._attempts.keys()
        await self._store_awaited_retries(snapshot)
        for attempt_id in ended_ids:
            if self.is_stopping:
                return
            await self._store.run_transaction(
                attempts.abort_attempt, round_number, live_attempts[attempt_id], attempt_id
            )

    async def _store_awaited_retries(self, snapshot: Snapshot) -> None:
        """After the aborts, only this record makes the close wait if the node falls silent."""
        node_index = self._peers.node_index
        retries = self._lost_attempts.find_awaited_retries(snapshot, time.monotonic())
        if retries != snapshot.get(records.AWAITED_RETRIES, node_index):
            await self._store.run_transaction(attempts.store_awaited_retries, node_index, retries)

    def _get_attempt(self, attempt_id: str) -> LocalAttempt:
        if (attempt := self._attempts.get(attempt_id)) is None:
            raise create_missing_upload_error()
        return attempt

    def _list_live_attempts(self, snapshot: Snapshot) -> dict[str, str]:
        """Return the site of each live attempt of this node, by the attempt's ID."""
        table = records.ATTEMPTS.select_round(get_newest_round(snapshot).number)
        return {
            attempt.id: site_name
            for site_name, live_attempts in snapshot.get_all(table).items()
            for attempt in live_attempts
            if attempt.gateway_index == self._peers.node_index
        }

    async def _stop_attempt(self, snapshot: Snapshot, attempt: LocalAttempt) -> None:
        """`snapshot` must show that the attempt is no longer live."""
        refusal = None
        try:
            attempts.check_request(snapshot, attempt.request)
        except ApiError as error:
            if not await self._saver.find_archived_upload(attempt.request):
                refusal = error
        if isinstance(attempt.state, Storing):
            attempt.state = Aborted()
            if refusal or attempt.body.is_resumable:
                self.end_attempt(attempt.id, refusal)
            else:
                spawn_task(attempt.writer.stop_storing(attempt.id))

    async def _end_attempts_of(self, lost_writer: AttemptWriter) -> None:
        for attempt in list(self._attempts.values()):
            if attempt.writer is lost_writer:
                await self.record_end(attempt.id, WorkerLostError.code)

    async def _register_attempt(
        self, attempt: LocalAttempt, previous_id: str | None
    ) -> Storing | AlreadySaved:
        request = attempt.request
        # A registration aborts the site's oldest attempt, which a retry of a saved key must not.
        table = records.ATTEMPTS.select_round(request.round_number)
        has_attempts = self._store.snapshot.get(table, request.site_name)
        if has_attempts and (archived := await self._saver.find_archived_upload(request)):
            return archived
        holders = self._select_holders(get_newest_round(self._store.snapshot))
        operational_nodes = self._peers.list_operational_nodes()
        body_digest = self._compute_body_digest(request, attempt.body)
        record = Attempt(attempt.id, self._peers.node_index, holders, body_digest)
        admission = await self._saver.decide_unless_saved(
            request,
            self._store.run_optimistic_transaction(attempts.register_attempt, request, record),
        )
        if isinstance(admission, AlreadySaved):
            return admission
        round_, site = admission
        self._check_holders(holders, operational_nodes, round_.membership)
        plan = await self._plan_storage(attempt.body, round_, site, record)
        previous = attempts.find_predecessor(self._store.snapshot, request, record, previous_id)
        if previous is None:
            return Storing(site.index, plan, None)
        predecessor = self._planner.describe_attempt(round_, site.index, previous)
        plan = replace(plan, recoverable_stripe_size=predecessor.layout.data_fragment_count)
        return Storing(site.index, plan, predecessor)

    async def _plan_storage(
        self, body: BodyDescription, round_: Round, site: Site, attempt: Attempt
    ) -> StoragePlan:
        plan, proxy_set = self._planner.get_plan(round_), self._find_proxy_set(body)
        image_count, finding_count = proxy_set.shape
        mapping = None
        if not parse_part_id(body.proxy_set_id or "")[1].is_whole:
            if body.proxy_set_id != (expected_id := plan.part.format_id(plan.proxy_set.id)):
                raise ApiError(
                    ErrorCode.PROXY_SET_MISMATCH,
                    f"the upload has the images of {body.proxy_set_id}, but round {round_.number} "
                    f"scores {expected_id}; score those of `petrel proxy-set export --round`",
                )
            image_count = plan.geometry.image_count
        elif proxy_set.id != plan.proxy_set.id or not plan.part.is_whole:
            mapping = await self._proxy_sets.load_mapping(proxy_set, plan.proxy_set)
            mapping = CellMapping(select_part_rows(plan.part, mapping.rows), mapping.columns)
        return StoragePlan(
            self._planner.describe_attempt(round_, site.index, attempt),
            self._keyring.get_secret(round_.number),
            await self._planner.load_sample_indices(round_),
            plan.reference_labels.image_indices if plan.reference_labels else None,
            replace(plan.geometry, image_count=image_count, finding_count=finding_count),
            get_rounding_phase(site.index),
            mapping,
        )

    async def _commit_upload(
        self, attempt: LocalAttempt, state: Storing, sha256: str
    ) -> bytes | AlreadySaved:
        request = attempt.request
        lock: AbstractAsyncContextManager[None] = nullcontext()
        try:
            async with lock if state.plan.mapping is None else self._conversion_lock:
                body = await attempt.writer.finish_body(attempt.id)
            proxy_set_id = attempt.body.proxy_set_id or self._find_proxy_set(attempt.body).id
            return await self._saver.commit_upload(
                request, state.site_index, proxy_set_id, sha256, state.plan.upload, body
            )
        except NotDurableError:
            snapshot = await self._store.read_snapshot()
            if attempt.id in attempts.list_needed_attempts(snapshot, request.round_number):
                raise
            return await self._saver.resolve_aborted_attempt(request)

    def _find_proxy_set(self, body: BodyDescription) -> ProxySet:
        """Raises PROXY_SET_MISMATCH."""
        current = self._proxy_sets.get_current_set()
        if body.proxy_set_id is None:
            return current
        if (proxy_set := self._proxy_sets.find_whole_set(body.proxy_set_id)) is None:
            raise ApiError(
                ErrorCode.PROXY_SET_MISMATCH,
                f"{PROXY_SET_HEADER} names no set of this cluster; expected {current.id}",
            )
        return proxy_set

    def _compute_body_digest(self, request: UploadRequest, body: BodyDescription) -> str | None:
        """Without a declared SHA-256, nothing would verify recovered bytes."""
        if body.sha256 is None:
            return None
        declaration = f"{request.key_digest}/{body.sha256}/{body.length}/{body.media_type}"
        return self._keyring.compute_digest("body", declaration)[:16].hex()

    def list_omitted_holders(self, membership: Membership) -> frozenset[int]:
        return select_omitted_holders(self._list_writable_members(membership), membership)

    def _select_holders(self, round_: Round) -> tuple[int, ...]:
        membership, redundancy = round_.membership, round_.settings.storage.redundancy
        members = self._list_writable_members(membership)
        return select_holders(members, self._peers.has_lagged, membership, redundancy)

    def _has_enough_holders(self) -> bool:
        """Return whether a retry can avoid the full disks. If not, only a close would free them."""
        membership = get_newest_round(self._store.snapshot).membership
        members = self._list_writable_members(membership)
        return sum(not status.has_storage_fault for status in members) >= membership.copy_count

    def _list_writable_members(self, membership: Membership) -> list[NodeStatus]:
        peers = self._peers
        return [peers.statuses[i] for i in peers.list_writable_nodes() if i in membership.node_ids]

    def _check_holders(
        self, holders: tuple[int, ...], operational_nodes: list[int], membership: Membership
    ) -> None:
        """`operational_nodes` must be from the same view of the peers as `holders`."""
        if not set(holders).issubset(membership.node_ids):
            raise NotDurableError(f"nodes {holders} are not all in membership {membership.version}")
        if len(holders) < membership.copy_count:
            is_full = len(membership.select_members(operational_nodes)) >= membership.copy_count
            error_type = StorageFullError if is_full else NotDurableError
            raise error_type(
                f"{len(holders)} nodes can store data, and an upload needs {membership.copy_count}"
            )
