"""Estimating when a disk will be full, from measurements that the caller supplies."""

HOUR_SECONDS = 3600
KEPT_HOUR_COUNT = 7 * 24


class DiskForecast:
    """A round's uploads come and go, so only the most usable space of each whole hour counts."""

    def __init__(self) -> None:
        self._usable_bytes_by_hour: dict[int, int] = {}

    def record_space(self, now_seconds: float, usable_bytes: int) -> None:
        hour, maxima = int(now_seconds // HOUR_SECONDS), self._usable_bytes_by_hour
        maxima[hour] = max(usable_bytes, maxima.get(hour, 0))
        if len(maxima) > KEPT_HOUR_COUNT:
            del maxima[min(maxima)]

    def estimate_days_left(self) -> float | None:
        """Return None before two whole hours are measured, or if the space does not fall."""
        whole_hours = sorted(self._usable_bytes_by_hour.items())[1:-1]
        if len(whole_hours) < 2:
            return None
        (first_hour, first_bytes), (last_hour, last_bytes) = whole_hours[0], whole_hours[-1]
        daily_bytes = 24 * (first_bytes - last_bytes) / (last_hour - first_hour)
        return last_bytes / daily_bytes if daily_bytes > 0 else None
