"""A token bucket that can be overdrawn, for costs that are known only afterwards."""

import time


class TokenBucket:
    """Starts full."""

    def __init__(self, capacity: float, refill_per_second: float) -> None:
        self._capacity = capacity
        self._refill_per_second = refill_per_second
        self._level = capacity
        self._updated_at = time.monotonic()

    def get_level(self) -> float:
        refill = (time.monotonic() - self._updated_at) * self._refill_per_second
        return min(self._capacity, self._level + refill)

    def charge(self, amount: float) -> None:
        """A negative `amount` is a credit."""
        self._level, self._updated_at = self.get_level() - amount, time.monotonic()
