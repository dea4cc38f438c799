"""What the clients have learned so far, and waiting for it to change."""

import asyncio
import json
import time
from collections import defaultdict

from tests.faults.history import Operation

PROGRESS_TIMEOUT_SECONDS = 120


class StallError(Exception):
    """The cluster did not reach a required condition before the timeout."""


class Progress:
    def __init__(self):
        self.open_round = 0
        self.published_round = 0
        self.latest_version = 0
        self.saved_sites: dict[int, set[str]] = defaultdict(set)
        self._changed = asyncio.Event()

    def observe_operation(self, operation: Operation):
        if operation.has_receipt:
            self.saved_sites[json.loads(operation.response)["round"]].add(operation.site)
        elif operation.kind == "read_latest" and operation.is_successful:
            manifest = json.loads(operation.response)
            self.latest_version = max(self.latest_version, manifest["version"])
            self.published_round = max(self.published_round, manifest["round"])
        elif operation.kind == "read_round" and operation.is_successful:
            self.open_round = max(self.open_round, json.loads(operation.response)["round"])
        else:
            return
        self._changed.set()
        self._changed = asyncio.Event()

    async def wait_for_change(self, is_reached):
        while not is_reached():
            await self._changed.wait()

    async def wait_until(self, is_reached, description, timeout=PROGRESS_TIMEOUT_SECONDS):
        try:
            await asyncio.wait_for(self.wait_for_change(is_reached), timeout)
        except TimeoutError:
            raise StallError(
                f"timeout after {timeout} s waiting for {description}; "
                f"open_round={self.open_round}, published_round={self.published_round}"
            ) from None

    async def wait_for_publication(self, round_number, timeout=PROGRESS_TIMEOUT_SECONDS):
        await self.wait_until(
            lambda: self.published_round >= round_number,
            f"the publication of round {round_number}",
            timeout,
        )


async def wait_until_resolved(get_problem, timeout=PROGRESS_TIMEOUT_SECONDS):
    """Poll the coroutine function `get_problem` until it returns None; raise StallError."""
    deadline = time.monotonic() + timeout
    while problem := await get_problem():
        if time.monotonic() > deadline:
            raise StallError(f"timeout after {timeout} s: {problem}")
        await asyncio.sleep(0.2)
