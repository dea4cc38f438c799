"""How late this process's event loop runs, which peers add to the timeout of a status."""

from collections import deque

PERIOD_SECONDS = 15.0


class LoopLag:
    def __init__(self) -> None:
        self._samples = deque[tuple[float, float]]()
        """The time and the lateness of each recent timer."""

    def record_timer(self, due_at: float, now: float) -> None:
        self._samples.append((now, max(0.0, now - due_at)))
        while self._samples[0][0] < now - PERIOD_SECONDS:
            self._samples.popleft()

    def get_seconds(self) -> float:
        """Return the second largest lateness: one pause of the process is no lack of CPU time."""
        delays = sorted(delay for _, delay in self._samples)
        return delays[-2] if len(delays) > 1 else 0.0
