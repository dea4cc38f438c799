"""Finding a node that serves, among any number of silent or refusing ones."""

import math
import time
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial

from petrel.client.errors import TransportError
from petrel.client.network.background import run_in_background
from petrel.client.network.endpoint import Endpoint, Response

FIRST_STAGGER_SECONDS = 0.5
"""Probe n + 1 starts at most this, divided by n, after probe n: 26 start within 2 s."""


def find_ready_endpoint(
    endpoints: Sequence[Endpoint], timeout_seconds: float
) -> tuple[Endpoint | None, dict[Endpoint, TransportError]]:
    """Return the first endpoint to report that it is ready, and those that failed to answer.

    The probes start in order. Simultaneous ones would move all sites to the fastest node.
    """
    waiting = list(endpoints)
    errors: dict[Endpoint, TransportError] = {}
    pending: dict[Future[Response], Endpoint] = {}
    next_start_at = -math.inf
    while waiting or pending:
        if waiting and (not pending or time.monotonic() >= next_start_at):
            endpoint = waiting.pop(0)
            pending[run_in_background(partial(endpoint.probe_readiness, timeout_seconds))] = (
                endpoint
            )
            next_start_at = time.monotonic() + FIRST_STAGGER_SECONDS / (
                len(endpoints) - len(waiting)
            )
        wait_seconds = max(0, next_start_at - time.monotonic()) if waiting else None
        for probe in wait(pending, wait_seconds, FIRST_COMPLETED).done:
            endpoint, error = pending.pop(probe), probe.exception()
            if error is None:
                return endpoint, errors
            if isinstance(error, TransportError):
                # A proxy may pass only the API's paths.
                if error.status is None:
                    errors[endpoint] = error
                elif error.status < 500:
                    return endpoint, errors
    return None, errors
