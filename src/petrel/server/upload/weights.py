"""The sizes of uploads in the units of a node's admission limit (journal/upload-admission.md)."""

from collections import deque

from petrel.server.upload.messages import BodyDescription

BYTES_PER_WEIGHT = 2**20
MAX_WEIGHT = 16
"""So a worker takes at least four uploads, however large they are."""
BACKLOG_SECONDS = 12.0
"""A national upload's time at 10 Mbit/s. With less, the last site admitted would end the burst."""


def get_upload_weight(body: BodyDescription) -> float:
    """A PUT has the least weight, because a proxy may drop it while it waits for admission."""
    length = (body.length or 0) if body.is_resumable else 0
    return min(max(1, length / BYTES_PER_WEIGHT), MAX_WEIGHT)


class SavedWeights:
    """What a node has saved in BACKLOG_SECONDS. It admits that much beyond its limit."""

    def __init__(self) -> None:
        self._entries = deque[tuple[float, float]]()
        self._total_weight = 0.0

    def add_weight(self, weight: float, now: float) -> None:
        self._total_weight = self.get_recent_weight(now) + weight
        self._entries.append((now, weight))

    def get_recent_weight(self, now: float) -> float:
        while self._entries and self._entries[0][0] < now - BACKLOG_SECONDS:
            self._total_weight -= self._entries.popleft()[1]
        return self._total_weight
