"""Whether the event loop has time to spare, in which case the shared limits are relaxed."""

import time

BUSY_CPU_FRACTION = 0.6
INTERVAL_SECONDS = 0.5


class LoopLoad:
    """Use it only on the event loop's thread."""

    def __init__(self) -> None:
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
        return self._is_busy
