"""A bound on the cells that a site's repeated attempts make the cluster encode and store.

An attempt costs as much as its proxy set has cells, however small or wrong its body is. Every node
counts the attempts of all gateways in its mirror, so a site gains nothing by changing nodes.
"""

import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import Table
from petrel.metadata import records
from petrel.metadata.rounds import get_newest_round
from petrel.protocol.errors import ApiError, ErrorCode
from petrel.server.listener.token_bucket import TokenBucket

# Many sites need a retry at once, after a node's failure or a timeout.
FREE_ATTEMPT_COUNT = 3
FREE_ATTEMPT_INTERVAL_SECONDS = 45
# With more cells per byte a body is so cheap to send that it counts as FREE_ATTEMPT_COUNT.
MAX_CELLS_PER_BYTE = 4
# For the further attempts of all sites on this node: about a twentieth of one core.
SHARED_CELLS_PER_SECOND = 2_000_000
SHARED_BURST_CELLS = 20_000_000


@dataclass
class _History:
    attempt_ids: set[str] = field(default_factory=set)
    started_at: float = field(default_factory=time.monotonic)


class AttemptBudget:
    def __init__(self, store: MetadataStore, get_cell_count: Callable[[], int]) -> None:
        self._store = store
        self._get_cell_count = get_cell_count
        self._shared_cells = TokenBucket(SHARED_BURST_CELLS, SHARED_CELLS_PER_SECOND)
        self._round_number = 0
        self._histories = defaultdict[str, _History](_History)

    async def record_attempts(self) -> None:
        """Record the attempts of other gateways, which the mirror holds only while they live."""
        table = self._select_attempts()
        for site_name, live_attempts in self._store.snapshot.get_all(table).items():
            self._histories[site_name].attempt_ids.update(attempt.id for attempt in live_attempts)

    def check_attempt(self, site_name: str, body_length: int, attempt_id: str | None) -> None:
        """Raise RATE_LIMITED, or admit the attempt.

        Call it without `attempt_id` before the registration, to spare etcd, and with it
        afterwards, when the mirror also has the attempts that started at the same time.
        """
        live_attempts = self._store.snapshot.get(self._select_attempts(), site_name) or []
        history = self._histories[site_name]
        history.attempt_ids.update(attempt.id for attempt in live_attempts)
        is_sparse = body_length * MAX_CELLS_PER_BYTE < self._get_cell_count()
        age_seconds = time.monotonic() - history.started_at
        free_count = (FREE_ATTEMPT_COUNT + age_seconds // FREE_ATTEMPT_INTERVAL_SECONDS) // (
            FREE_ATTEMPT_COUNT if is_sparse else 1
        )
        earlier_count = len(history.attempt_ids) - (attempt_id in history.attempt_ids)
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
            self._shared_cells.charge(self._get_cell_count())

    def _select_attempts(self) -> Table[list[records.Attempt]]:
        """Return the newest round's table, and forget the histories of earlier rounds."""
        round_number = get_newest_round(self._store.snapshot).number
        if round_number != self._round_number:
            self._round_number = round_number
            self._histories.clear()
        return records.ATTEMPTS.select_round(round_number)
