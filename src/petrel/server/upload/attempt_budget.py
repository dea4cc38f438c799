"""A bound on the cells that a site's repeated attempts make the cluster encode and store.

An attempt costs as much as its proxy set or part has cells, however small or wrong its body is.
Every node counts all gateways' attempts in its mirror, so a site gains nothing by changing nodes.

An attempt that the cluster failed is exempt. Its gateway tells the other nodes, and a node that
cannot reach the gateway assumes it.
"""

import asyncio
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Snapshot, Table
from petrel.metadata import records
from petrel.metadata.rounds.attempts import UploadRequest
from petrel.metadata.rounds.queries import get_limits, get_newest_round
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.rpc.methods import Empty
from petrel.rpc.peers import Peers
from petrel.rpc.tasks import spawn_task
from petrel.server.listener.token_bucket import RateLimiter, TokenBucket
from petrel.server.methods.uploads import EXEMPT_ATTEMPT, FailedAttempt
from petrel.server.proxy_sets import ProxySets

# Many sites need a retry at once, after a node's failure or a timeout.
FREE_ATTEMPT_COUNT = 3
FREE_ATTEMPT_INTERVAL_SECONDS = 45
EXEMPTION_RETRY_SECONDS = 1
# With more of its site's approved cells per byte, a body counts as FREE_ATTEMPT_COUNT attempts.
MAX_CELLS_PER_BYTE = 4
# For the further attempts of all sites on this node: about a twentieth of one core.
SHARED_CELLS_PER_SECOND = 2_000_000
SHARED_BURST_CELLS = 20_000_000
# No request of a site causes these errors.
CLUSTER_ERROR_CODES = {
    ErrorCode.UNAVAILABLE,
    ErrorCode.NOT_DURABLE,
    ErrorCode.BACKLOG_FULL,
    ErrorCode.OUTCOME_UNKNOWN,
    ErrorCode.INSUFFICIENT_STORAGE,
}


@dataclass
class _History:
    attempt_ids: set[str] = field(default_factory=set)
    exempt_ids: set[str] = field(default_factory=set)
    started_at: float = field(default_factory=time.monotonic)


class AttemptBudget:
    def __init__(self, store: MetadataStore, peers: Peers, proxy_sets: ProxySets) -> None:
        self._peers = peers
        self._start_limiter = RateLimiter("limits.attempts_per_minute", 60)
        self._store = store
        self._proxy_sets = proxy_sets
        self._shared_cells = TokenBucket(SHARED_BURST_CELLS, SHARED_CELLS_PER_SECOND)
        self._round_number = 0
        self._histories = defaultdict[str, _History](_History)
        self._recorded_snapshot = Snapshot()
        self._recorded_gateways: list[int] = []

    async def record_attempts(self) -> None:
        """Record the attempts of other gateways, which the mirror holds only while they live."""
        table, gateways = self._select_attempts(), self._peers.list_operational_nodes()
        previous = self._recorded_snapshot if gateways == self._recorded_gateways else Snapshot()
        self._recorded_snapshot, self._recorded_gateways = self._store.snapshot, gateways
        for site_name, live_attempts in self._store.snapshot.get_changes(table, previous).items():
            for attempt in live_attempts or []:
                self._histories[site_name].attempt_ids.add(attempt.id)
                if attempt.gateway_index not in gateways:
                    self._histories[site_name].exempt_ids.add(attempt.id)

    def charge_start(self, request: UploadRequest) -> None:
        """Apply `limits.attempts_per_minute` on this node. Raises RATE_LIMITED."""
        snapshot = self._store.snapshot
        limit, round_ = get_limits(snapshot).attempts_per_minute, get_newest_round(snapshot)
        self._start_limiter.consume_token(request.token_sha256, limit, round_.number)

    def record_failure(self, request: UploadRequest, attempt_id: str, code: ErrorCode) -> None:
        """Undo both charges for an attempt of this node, if the cluster caused its error `code`."""
        if code in CLUSTER_ERROR_CODES:
            self._start_limiter.return_token(request.token_sha256)
            attempt = FailedAttempt(request.round_number, request.site_name, attempt_id)
            for node_index in self._peers.registry.node_list.present_nodes:
                spawn_task(self._send_exemption(node_index, attempt))

    async def _send_exemption(self, node_index: int, attempt: FailedAttempt) -> None:
        """Repeat it until it arrives, or the site has gained another free attempt anyway."""
        timeout_at = time.monotonic() + FREE_ATTEMPT_INTERVAL_SECONDS
        while time.monotonic() < timeout_at:
            with suppress(ApiError):
                await self._peers.call(node_index, EXEMPT_ATTEMPT, attempt)
                return
            await asyncio.sleep(EXEMPTION_RETRY_SECONDS)

    async def exempt_attempt(self, attempt: FailedAttempt) -> Empty:
        self._advance_round(attempt.round_number)  # The gateway's mirror may be ahead.
        if attempt.round_number == self._round_number:
            self._histories[attempt.site_name].exempt_ids.add(attempt.attempt_id)
        return Empty()

    def check_attempt(
        self, site_name: str, body_length: int, attempt_id: str | None, part_count: int = 1
    ) -> None:
        """Raise RATE_LIMITED, or admit the attempt.

        Call it without `attempt_id` before the registration, to spare etcd, and with it
        afterwards, when the mirror also has the attempts that started at the same time.
        The body has one of `part_count` parts of the round's images.
        """
        live_attempts = self._store.snapshot.get(self._select_attempts(), site_name) or []
        history = self._histories[site_name]
        history.attempt_ids.update(attempt.id for attempt in live_attempts)
        approved_count = self._count_approved_cells(site_name) // part_count
        is_sparse = body_length * MAX_CELLS_PER_BYTE < approved_count
        age_seconds = time.monotonic() - history.started_at
        free_count = (FREE_ATTEMPT_COUNT + age_seconds // FREE_ATTEMPT_INTERVAL_SECONDS) // (
            FREE_ATTEMPT_COUNT if is_sparse else 1
        )
        earlier_count = len(history.attempt_ids - history.exempt_ids - {attempt_id})
        uploads = records.UPLOADS.select_round(self._round_number)
        # A site with a receipt stores nothing more, and its retry must get that receipt.
        if earlier_count < free_count or self._store.snapshot.get(uploads, site_name) is not None:
            return
        if self._shared_cells.get_level() < 0:
            raise ApiError(
                ErrorCode.RATE_LIMITED,
                f"this site has started {earlier_count} uploads in round {self._round_number} "
                "without a receipt, and the node's capacity for further ones is in use",
            )
        if attempt_id is not None:
            self._shared_cells.charge(self._proxy_sets.get_current_cell_count() // part_count)

    def _count_approved_cells(self, site_name: str) -> int:
        """An empty roster counts as one finding, or any body would have the expected size."""
        image_count, finding_count = self._proxy_sets.get_current_set().shape
        site = self._store.snapshot.get(records.SITES, site_name)
        if site is not None and site.roster is not None:
            finding_count = min(finding_count, max(1, len(site.roster)))
        return image_count * finding_count

    def _select_attempts(self) -> Table[list[records.Attempt]]:
        """Return the newest round's table."""
        self._advance_round(get_newest_round(self._store.snapshot).number)
        return records.ATTEMPTS.select_round(self._round_number)

    def _advance_round(self, round_number: int) -> None:
        """Forget the histories of the rounds before `round_number`."""
        if round_number > self._round_number:
            self._round_number = round_number
            self._histories.clear()
