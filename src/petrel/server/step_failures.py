"""Whether this node fails as the coordinator, so that another one should take the role."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from petrel.protocol.errors import ApiError, ConflictError

MIN_FAILURE_SECONDS = 5.0
DEMOTION_SECONDS = 30.0
"""After this time without an attempt, the node tries again."""


class _Failure(NamedTuple):
    first_time: float
    last_time: float
    detail: str


class StepFailures:
    """A failure never affects readiness: a round that no node can publish fails on all of them."""

    def __init__(self) -> None:
        self._failures: dict[str, _Failure] = {}

    @contextmanager
    def track_step(self, description: str) -> Iterator[None]:
        """`description` follows "It failed to"."""
        started_at = time.monotonic()
        try:
            yield
        except ConflictError:
            raise
        except ApiError as error:
            previous = self._failures.get(description)
            if previous and started_at < previous.last_time + MIN_FAILURE_SECONDS:
                started_at = previous.first_time
            self._failures[description] = _Failure(started_at, time.monotonic(), error.detail)
            raise
        self._failures.pop(description, None)

    def describe_failure(self) -> str | None:
        """Return None unless a step has recently failed for MIN_FAILURE_SECONDS."""
        for description, (first_time, last_time, detail) in self._failures.items():
            is_recent = time.monotonic() < last_time + DEMOTION_SECONDS
            if is_recent and last_time - first_time >= MIN_FAILURE_SECONDS:
                return f"It failed to {description}: {detail}."
        return None
