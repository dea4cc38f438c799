"""Restarting this node in its own process, on the release that is now installed."""

import asyncio
import subprocess
import sys
import time
from datetime import datetime

import structlog

from petrel.protocol.errors import ConflictError
from petrel.rpc.methods import Empty
from petrel.server.methods.nodes import GET_INSTALLED_RELEASE

# Every later release must run this. The import finds an incomplete installation.
RELEASE_SCRIPT = """
import importlib.metadata, petrel.cli.node, petrel.server.node.process
print(importlib.metadata.version("petrel-distill"))
"""
MAX_RELEASE_AGE_SECONDS = 120.0
REPLY_DELAY_SECONDS = 0.5
"""Lets the other nodes get their requests, and the operator the reply."""

logger = structlog.get_logger()


class NodeRestarter:
    def __init__(self) -> None:
        self.is_requested = asyncio.Event()
        self._lock = asyncio.Lock()
        self._last_check: tuple[datetime, float, str] | None = None
        """The command's time, the check's monotonic time, and the release."""

    async def get_installed_release(self, requested_at: datetime) -> str:
        """The requests of one command share a check, which takes seconds. Raises ConflictError."""
        async with self._lock:
            check, now = self._last_check, time.monotonic()
            if not check or check[0] != requested_at or now > check[1] + MAX_RELEASE_AGE_SECONDS:
                check = self._last_check = requested_at, now, await _load_release()
            return check[2]

    async def request_restart(self, _: Empty) -> Empty:
        """Idempotent."""
        logger.info("node restarting")
        asyncio.get_running_loop().call_later(REPLY_DELAY_SECONDS, self.is_requested.set)
        return Empty()


async def _load_release() -> str:
    try:
        result = await asyncio.to_thread(
            subprocess.run,
            [sys.executable, "-c", RELEASE_SCRIPT],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=GET_INSTALLED_RELEASE.timeout_seconds,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise ConflictError(f"{sys.executable} does not run: {type(error).__name__}") from error
    if result.returncode:
        cause = result.stderr.strip().rpartition("\n")[2] or f"exit status {result.returncode}"
        raise ConflictError(f"the installed release does not load: {cause}")
    return result.stdout.strip()
