"""Asking the byte workers how long their uploads have waited, for the schedule of rounds."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Collection

from petrel.rpc.tasks import spawn_task
from petrel.server.processes.channel import WorkerLostError
from petrel.server.recent_maximum import RecentMaximum
from petrel.server.upload.messages import UploadActivity
from petrel.server.upload.writer import AttemptWriter

# After a slower answer, an event loop limits the uploads, and their sessions cannot measure that.
MAX_ANSWER_SECONDS = 0.1
OVERLOAD_SECONDS = 1.0
PEAK_SECONDS = 1.0


class ActivityMonitor:
    """Of the attempts with `id_prefix`. `report_loss` takes a writer whose process has ended."""

    def __init__(
        self, id_prefix: str, report_loss: Callable[[AttemptWriter], Awaitable[None]]
    ) -> None:
        self._id_prefix = id_prefix
        self._report_loss = report_loss
        self._activities: dict[AttemptWriter, UploadActivity] = {}
        self._overloaded_until = 0.0
        self.peak_waiting_count = RecentMaximum(PEAK_SECONDS)
        """One poll may miss the uploads that wait in their sockets. Infinite after a late one."""

    @property
    def waiting_count(self) -> int:
        return sum(activity.waiting_count for activity in self._activities.values())

    async def poll_writers(
        self,
        writers: Collection[AttemptWriter],
        registration_seconds: list[float],
        idle_timeout_seconds: float,
    ) -> UploadActivity:
        """Merge the writers' answers with the waits of the attempts that have no session yet.

        A writer that does not answer in time counts with its previous answer and an unknown wait.
        """

        async def poll_writer(writer: AttemptWriter) -> None:
            try:
                self._activities[writer] = await writer.poll_sessions(
                    self._id_prefix, idle_timeout_seconds
                )
            except WorkerLostError:
                await self._report_loss(writer)

        self._activities = {w: self._activities.get(w, UploadActivity()) for w in writers}
        polls = [spawn_task(poll_writer(writer)) for writer in writers]
        _, late_polls = await asyncio.wait(polls, timeout=MAX_ANSWER_SECONDS)
        if late_polls:
            self._overloaded_until = time.monotonic() + OVERLOAD_SECONDS
        count = math.inf if late_polls else self.waiting_count
        self.peak_waiting_count.add_value(count, time.monotonic())
        activities = self._activities.values()
        waits = [a.max_wait_seconds for a in activities if a.max_wait_seconds is not None]
        waits += registration_seconds
        if late_polls or (waits and time.monotonic() < self._overloaded_until):
            waits.append(math.inf)
        arrivals = [a.oldest_body_at for a in activities if a.oldest_body_at is not None]
        return UploadActivity(
            self.waiting_count, max(waits, default=None), min(arrivals, default=None)
        )
