"""Whether the event loop has time to spare, in which case the shared limits are relaxed."""

import time
from collections.abc import Callable

BUSY_CPU_FRACTION = 0.6
INTERVAL_SECONDS = 0.5


class LoopLoad:
    """Use it only on the event loop's thread.

    The processes of a small node compete for its cores, so that none may reach BUSY_CPU_FRACTION.
    A loop therefore also counts as busy while `has_upload_backlog`.
    """

    def __init__(self, has_upload_backlog: Callable[[], bool]) -> None:
        self._has_upload_backlog = has_upload_backlog
        self._is_busy = False
        self._thread_seconds = time.thread_time()
        self._measured_at = time.monotonic()

    @property
    def is_busy(self) -> bool:
        now = time.monotonic()
        if (elapsed_seconds := now - self._measured_at) > INTERVAL_SECONDS:
            initial_seconds, self._thread_seconds = self._thread_seconds, time.thread_time()
            used_seconds = self._thread_seconds - initial_seconds
            self._is_busy = used_seconds > BUSY_CPU_FRACTION * elapsed_seconds
            self._measured_at = now
        return self._is_busy or self._has_upload_backlog()
