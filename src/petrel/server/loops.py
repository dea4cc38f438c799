"""Background loops that sleep until a table of the metadata, or the view of the peers, changes."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from dataclasses import KW_ONLY, dataclass
from typing import Any

import structlog

from petrel.etcd.store import MetadataStore
from petrel.etcd.transaction import ANY_TASK, Table
from petrel.metadata import records
from petrel.metadata.cluster import migrations
from petrel.protocol.errors import ApiError, IncompatibleError
from petrel.rpc.peers import Peers

TICK_SECONDS = 0.25
"""Periodic work starts at multiples of this, since a wakeup costs more than most steps."""
IDLE_SECONDS = 15
MIN_MAINTENANCE_SECONDS = 10
"""A loop with such a period only looks for what no change announces, such as a damaged file."""
DORMANT_FACTOR = 8
RETRY_DELAY_SECONDS = 0.2
DEFECT_RETRY_DELAY_SECONDS = 60
INCOMPATIBILITY_LOG_INTERVAL_SECONDS = 60

logger = structlog.get_logger()


@dataclass(frozen=True)
class Loop:
    """`step` runs after each change of `tables` or of the peers, and else every `idle_seconds`.

    It is repeated every `poll_seconds` while `is_pending`, which covers what no change announces:
    time, the disk and unfinished work. `pause_seconds` follows each run, and so merges changes.
    """

    step: Callable[[], Awaitable[None]]
    tables: Collection[Table[Any]] = ()
    _: KW_ONLY
    pause_seconds: float = 0
    is_pending: Callable[[], object] = lambda: False
    poll_seconds: float = 0
    idle_seconds: float = IDLE_SECONDS
    has_timed_work: Callable[[], object] = lambda: True
    """While it is false, `idle_seconds` is replaced by IDLE_SECONDS."""
    needs_cluster: bool = True
    """Whether the first run waits until the cluster exists in the current format."""
    is_node_wide: bool = False
    """Whether it runs once on a node, and wakes for `tables` of any task, not once per task."""
    is_optional: bool = False
    """Whether rounds succeed without the step, so that a defect in it must not end the node."""


async def run_loop(
    loop: Loop, store: MetadataStore, peers: Peers, is_dormant: Callable[[], bool] = lambda: False
) -> None:
    """Run until cancelled. A step that raises ApiError is repeated.

    Any other error ends the loop, unless it is optional. While `is_dormant`, maintenance runs
    DORMANT_FACTOR times less often. Pending work keeps its `poll_seconds`.
    """

    def get_delay(seconds: float) -> float:
        is_extended = seconds >= MIN_MAINTENANCE_SECONDS and is_dormant()
        return _align_delay(seconds * DORMANT_FACTOR if is_extended else seconds)

    if loop.needs_cluster:
        await store.wait_until([records.CLUSTER], migrations.is_current)
    has_changed, failures = asyncio.Event(), _FailureLog(loop.step.__qualname__)
    tables = [*loop.tables, *(t.select_task(ANY_TASK) for t in loop.tables if loop.is_node_wide)]
    with store.subscribe(tables, has_changed), peers.subscribe(has_changed):
        while True:
            has_changed.clear()
            try:
                await loop.step()
                failures.record_success()
            except ApiError as error:
                failures.record_failure(error)
                has_changed.set()
                await asyncio.sleep(RETRY_DELAY_SECONDS)
            except Exception:
                if not loop.is_optional:
                    raise
                logger.exception("optional step failed", step=loop.step.__qualname__)
                await asyncio.sleep(DEFECT_RETRY_DELAY_SECONDS)
            await asyncio.sleep(get_delay(loop.pause_seconds))
            idle_seconds = loop.idle_seconds if loop.has_timed_work() else IDLE_SECONDS
            timeout_seconds = (
                _align_delay(loop.poll_seconds) if loop.is_pending() else get_delay(idle_seconds)
            )
            if timeout_seconds:
                with suppress(TimeoutError):
                    async with asyncio.timeout(timeout_seconds):
                        await has_changed.wait()


async def sleep_until_tick() -> None:
    """Sleep for a half to one and a half ticks."""
    await asyncio.sleep(_round_delay(TICK_SECONDS))


def _align_delay(delay_seconds: float) -> float:
    return _round_delay(delay_seconds) if delay_seconds > TICK_SECONDS else delay_seconds


def _round_delay(delay_seconds: float) -> float:
    """Return the time until the tick that is nearest to the end of `delay_seconds`."""
    now = asyncio.get_running_loop().time()
    return round((now + delay_seconds) / TICK_SECONDS) * TICK_SECONDS - now


class _FailureLog:
    """Logs a run of equal errors once, and an IncompatibleError, which persists, every minute."""

    def __init__(self, step_name: str) -> None:
        self._step_name = step_name
        self._last_detail: str | None = None
        self._next_log_time = 0.0

    def record_success(self) -> None:
        self._last_detail = None

    def record_failure(self, error: ApiError) -> None:
        is_new, self._last_detail = error.detail != self._last_detail, error.detail
        if not isinstance(error, IncompatibleError):
            if is_new:
                logger.warning("step postponed", step=self._step_name, reason=error.detail)
        elif is_new or time.monotonic() >= self._next_log_time:
            logger.error("step incompatible", step=self._step_name, reason=error.detail)
            self._next_log_time = time.monotonic() + INCOMPATIBILITY_LOG_INTERVAL_SECONDS
