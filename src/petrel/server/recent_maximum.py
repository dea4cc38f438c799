"""The peak of a fluctuating measurement."""


class RecentMaximum:
    """The largest value of the last `period_seconds`, or of up to a second more."""

    def __init__(self, period_seconds: float) -> None:
        self._period_seconds = period_seconds
        self._maxima: dict[int, float] = {}
        """By second."""

    def add_value(self, value: float, now: float) -> None:
        if int(now) not in self._maxima:
            self._maxima = self._select_recent(now)
        self._maxima[int(now)] = max(value, self._maxima.get(int(now), 0.0))

    def get_value(self, now: float) -> float:
        return max(self._select_recent(now).values(), default=0.0)

    def _select_recent(self, now: float) -> dict[int, float]:
        first_second = int(now - self._period_seconds)
        return {second: value for second, value in self._maxima.items() if second >= first_second}
