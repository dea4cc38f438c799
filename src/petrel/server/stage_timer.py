"""The durations of consecutive stages, for one log line."""

import time


class StageTimer:
    def __init__(self) -> None:
        self._started_at = self._stage_started_at = time.monotonic()
        self._seconds: dict[str, float] = {}

    def end_stage(self, name: str) -> None:
        now = time.monotonic()
        self._seconds[name] = self._seconds.get(name, 0) + now - self._stage_started_at
        self._stage_started_at = now

    def get_log_fields(self) -> dict[str, float]:
        seconds = self._seconds | {"total": time.monotonic() - self._started_at}
        return {f"{name}_seconds": round(value, 3) for name, value in seconds.items()}
