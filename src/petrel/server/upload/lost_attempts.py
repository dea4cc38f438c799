"""The attempts that this node has failed or lost, for whose retries the close waits."""

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.rounds import get_newest_round
from petrel.metadata.schedule import RETRY_TIME
from petrel.protocol.errors import ErrorCode

LOSS_ERROR_CODES = {ErrorCode.UNAVAILABLE, ErrorCode.NOT_DURABLE, ErrorCode.OUTCOME_UNKNOWN}
"""No site can cause these. A full disk is absent, because only a close would free it."""


class LostAttempts:
    def __init__(self) -> None:
        self._loss_times: dict[tuple[int, str], float] = {}
        """By round number and site name, on the monotonic clock."""

    def record_loss(self, round_number: int, site_name: str, now: float) -> None:
        self._loss_times[round_number, site_name] = now

    def awaits_retry(self, snapshot: Snapshot, now: float) -> bool:
        """Whether a site lacks a receipt in the open round, within RETRY_TIME of its loss."""
        self._loss_times = {
            (number, site_name): lost_at
            for (number, site_name), lost_at in self._loss_times.items()
            if now < lost_at + RETRY_TIME.total_seconds()
            and number == get_newest_round(snapshot).number
            and not snapshot.get_revision(records.UPLOADS.select_round(number), site_name)
        }
        return bool(self._loss_times)
