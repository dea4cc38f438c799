"""Deciding whether a poll for a teacher version waits in its worker, and ending that wait.

Invariant: a poll is answered from a snapshot that has every write which was committed before the
poll arrived, and that snapshot has the caller's token. Any read that began after the arrival proves
this, and the change that releases a poll shows that the mirror is still current. A poll that
expires has no such evidence, so it needs a read that begins after its expiry.
"""

import secrets
from typing import Any

from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.store import QUORUM_CHECK_INTERVAL_SECONDS, MetadataStore
from petrel.etcd.transaction import Snapshot, Table
from petrel.metadata import records
from petrel.metadata.rounds.queries import list_backlog
from petrel.metadata.teachers.publication import get_latest_version
from petrel.rpc.tasks import spawn_task
from petrel.server.http.exchange import DeferredAnswerError, Exchange
from petrel.server.http.frontend.messages import Hold
from petrel.server.http.frontend.server import Frontend

MAX_WAIT_SECONDS = 60
MAX_READ_AGE_SECONDS = QUORUM_CHECK_INTERVAL_SECONDS + 1
"""A node without such a recent read may lack a quorum, and must say so before a poll waits."""


class TeacherPolls:
    """The polls of one task."""

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._topic = secrets.token_hex(8)
        self._frontends: dict[tuple[int, int], set[Frontend]] = {}
        """Those that hold polls, by the `_get_state` whose change releases them."""

    async def read_snapshot(
        self, exchange: Exchange, after: int | None, wait_seconds: float
    ) -> Snapshot:
        """Return the snapshot from which to answer. Raises ApiError or DeferredAnswerError."""
        version, list_revision = state = _get_state(self._store.snapshot)
        hold = exchange.head.hold or Hold(
            self._topic,
            min(wait_seconds, MAX_WAIT_SECONDS),
            self._store.started_read_count,
            list_revision,
            is_expired=wait_seconds == 0,
        )
        is_published = after is None or version > after
        # The answer after a change of the nodes moves the client off one that leaves.
        if is_published or hold.is_expired or hold.list_revision != list_revision:
            assert exchange.confirm_token is not None
            read_count = self._store.started_read_count if hold.is_expired else hold.read_count
            return await exchange.confirm_token(read_count)
        if state not in self._frontends:
            self._frontends[state] = set()
            spawn_task(self._release_polls(state))
        self._frontends[state].add(exchange.frontend)
        if list_backlog(self._store.snapshot):
            # After the publication, the read would wait behind the downloads on etcd's links.
            spawn_task(self._store.read_snapshot_after(hold.read_count))
        raise DeferredAnswerError(hold)

    async def _release_polls(self, state: tuple[int, int]) -> None:
        tables: list[Table[Any]] = [records.LATEST_VERSION, NODE_LIST]
        await self._store.wait_until(tables, lambda snapshot: _get_state(snapshot) != state)
        for frontend in self._frontends.pop(state):
            spawn_task(frontend.release_requests(self._topic, self._store.confirmed_read_count))


def _get_state(snapshot: Snapshot) -> tuple[int, int]:
    return get_latest_version(snapshot), snapshot.get_revision(NODE_LIST)
