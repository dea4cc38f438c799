"""Moving waiting uploads from a slow or popular gateway to the others.

Every node stores a share of every upload, and that work cannot move. The gateway's work can: a
resumable upload that is refused starts again at the site's next endpoint.
"""

import time
from collections.abc import Collection, Mapping
from statistics import fmean

import structlog

from petrel.protocol.errors import ApiError, ErrorCode
from petrel.rpc.peers import Peers
from petrel.server.upload.pipeline import PipelineResources
from petrel.server.upload.session import UploadSession
from petrel.server.upload.states import Storing

# Queues differ by this much by chance, and a move costs a handshake and an attempt.
TOLERATED_RATIO = 1.25
TOLERATED_COUNT = 3
# At the start of a burst, a short queue may only mean that its node is slow to accept connections.
MIN_WAIT_SECONDS = 5.0
MAX_RECEIVED_FRACTION = 0.25
MIN_BACKLOG_COUNT = 4
MIN_BACKLOG_DELAY_SECONDS = 2.0

logger = structlog.get_logger()


def count_surplus_uploads(own_count: int, other_counts: Collection[int]) -> int:
    if not other_counts:
        return 0
    return max(0, int(own_count - TOLERATED_RATIO * fmean(other_counts) - TOLERATED_COUNT))


def has_upload_backlog(peers: Peers) -> bool:
    """Whether uploads wait at any node, so that background work should pause.

    A burst ends at its slowest gateway, whose uploads need every node.
    """
    statuses = peers.statuses.values()
    return any(status.waiting_upload_count >= MIN_BACKLOG_COUNT for status in statuses)


class UploadBalancer:
    def __init__(
        self, peers: Peers, resources: PipelineResources, sessions: Mapping[str, UploadSession]
    ) -> None:
        self._peers = peers
        self._resources = resources
        self._sessions = sessions

    def count_waiting_uploads(self) -> int:
        """Include those that the node has delayed, and that are still being sent.

        If its network is the bottleneck, their bytes wait outside the node.
        """
        now = time.monotonic()
        delayed_count = sum(
            session.is_storing
            and session.is_active(now)
            and session.get_wait_seconds(now) >= MIN_BACKLOG_DELAY_SECONDS
            for session in self._sessions.values()
        )
        return max(delayed_count, self._resources.waiting_count)

    async def refuse_surplus_uploads(self) -> None:
        """Refuse those that have waited, have barely begun, and were not refused before."""
        other_counts = [
            status.waiting_upload_count
            for index, status in self._peers.statuses.items()
            if index != self._peers.node_index and status.is_ready
        ]
        surplus_count = count_surplus_uploads(self.count_waiting_uploads(), other_counts)
        now, refused_count = time.monotonic(), 0
        for session in sorted(self._sessions.values(), key=lambda session: session.offset):
            if refused_count == surplus_count:
                break
            if (
                isinstance(session.state, Storing)
                and session.body.is_movable
                and session.offset <= MAX_RECEIVED_FRACTION * (session.body.length or 0)
                and session.get_wait_seconds(now) >= MIN_WAIT_SECONDS
            ):
                detail = f"node {self._peers.node_index} is busier than the others; start again"
                error = ApiError(ErrorCode.ATTEMPT_ABORTED, detail)
                refused_count += session.state.pipeline.refuse_if_waiting(error)
        if refused_count:
            logger.info("uploads refused", count=refused_count, reason="other nodes are less busy")
