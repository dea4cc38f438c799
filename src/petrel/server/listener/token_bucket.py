"""Token buckets, which can be overdrawn by costs that are known only afterwards."""

import time
from collections.abc import Hashable

from petrel.protocol.errors import ApiError, ErrorCode


class TokenBucket:
    """A bucket starts full."""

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


class RateLimiter:
    """Token buckets. Each holds one period's tokens, and is refilled when `reset_key` changes."""

    def __init__(self, setting_name: str, period_seconds: float) -> None:
        self._setting_name = setting_name
        self._period_seconds = period_seconds
        self._buckets: dict[str, tuple[Hashable, TokenBucket]] = {}

    def consume_token(self, key: str, limit: int, reset_key: Hashable = None) -> None:
        """Raises RATE_LIMITED."""
        parameters, bucket = self._buckets.get(key, (None, None))
        if bucket is None or parameters != (reset_key, limit):
            bucket = TokenBucket(limit, limit / self._period_seconds)
            self._buckets[key] = ((reset_key, limit), bucket)
        if bucket.get_level() < 1:
            raise ApiError(ErrorCode.RATE_LIMITED, f"{self._setting_name} = {limit} is exceeded")
        bucket.charge(1)

    def return_token(self, key: str) -> None:
        """Undo a `consume_token`."""
        self._buckets[key][1].charge(-1)
