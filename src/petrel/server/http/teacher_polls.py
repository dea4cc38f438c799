"""Waiting for a teacher version, without a linearizable read for each poll.

Invariant: a poll is answered from a snapshot that has every write which was committed before the
poll arrived, and that snapshot has the caller's token. Any read that began after the arrival proves
this, so a poll that waits usually shares one that the node has made for another reason.
"""

from typing import Any

from petrel.etcd.node_table import NODE_LIST
from petrel.etcd.store import QUORUM_CHECK_INTERVAL_SECONDS, MetadataStore
from petrel.etcd.transaction import Snapshot, Table
from petrel.metadata import records
from petrel.metadata.publication import get_latest_version
from petrel.server.http.access import confirm_token

MAX_WAIT_SECONDS = 60
MAX_READ_AGE_SECONDS = QUORUM_CHECK_INTERVAL_SECONDS + 1
"""A node without such a recent read may lack a quorum, and must say so before a poll waits."""


async def wait_for_version(
    store: MetadataStore, token_sha256: str, after: int | None, wait_seconds: float
) -> Snapshot:
    """Return the snapshot from which to answer. Raises ApiError."""

    def is_answer_due(snapshot: Snapshot) -> bool:
        """The answer after a change of the nodes moves the client off one that leaves."""
        is_published = after is None or get_latest_version(snapshot) > after
        return is_published or snapshot.get_revision(NODE_LIST) != list_revision

    read_count, list_revision = store.started_read_count, store.snapshot.get_revision(NODE_LIST)
    tables: list[Table[Any]] = [records.LATEST_VERSION, NODE_LIST]
    await store.wait_until(tables, is_answer_due, min(wait_seconds, MAX_WAIT_SECONDS))
    return await confirm_token(store, token_sha256, read_count)
