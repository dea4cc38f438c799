"""The attempts that this node has failed or lost, for whose retries the close waits."""

from petrel.etcd.transaction import Snapshot
from petrel.metadata import records
from petrel.metadata.rounds.queries import get_newest_round
from petrel.metadata.rounds.schedule import RETRY_TIME
from petrel.protocol.errors import ErrorCode

LOSS_ERROR_CODES = {ErrorCode.UNAVAILABLE, ErrorCode.NOT_DURABLE, ErrorCode.OUTCOME_UNKNOWN}
"""No site can cause these."""


class LostAttempts:
    def __init__(self) -> None:
        self._loss_times: dict[tuple[int, str], float] = {}
        """By round number and site name, on the monotonic clock."""
        self._end_times: dict[tuple[int, str], float] = {}
        """The same for attempts that ended without an error, as after a disconnect."""

    def record_loss(self, round_number: int, site_name: str, now: float) -> None:
        self._loss_times[round_number, site_name] = now

    def record_end(self, round_number: int, site_name: str, now: float) -> None:
        self._end_times[round_number, site_name] = now

    def record_outage(self, started_at: float, now: float) -> None:
        """Count the attempts that ended after `started_at` as lost."""
        self._loss_times |= {
            key: now for key, time in self._end_times.items() if time >= started_at
        }

    def find_awaited_retries(self, snapshot: Snapshot, now: float) -> records.AwaitedRetries | None:
        """Return the sites that lack a receipt in the open round, within RETRY_TIME of a loss."""
        number = get_newest_round(snapshot).number
        uploads = records.UPLOADS.select_round(number)

        def select_pending(times: dict[tuple[int, str], float]) -> dict[tuple[int, str], float]:
            return {
                (round_number, site_name): time
                for (round_number, site_name), time in times.items()
                if now < time + RETRY_TIME.total_seconds()
                and round_number == number
                and not snapshot.get_revision(uploads, site_name)
            }

        self._loss_times = select_pending(self._loss_times)
        self._end_times = select_pending(self._end_times)
        site_names = sorted(site_name for _, site_name in self._loss_times)
        return records.AwaitedRetries(number, site_names) if site_names else None
