"""Tasks that outlive their caller, and concurrent calls to several nodes."""

import asyncio
import threading
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Mapping
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, Generic, TypeVar

import structlog

from petrel.protocol.errors import ApiError, UnavailableError

Result = TypeVar("Result")

logger = structlog.get_logger()

_background_tasks: set[asyncio.Task[Any]] = set()


def spawn_task(coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
    """Start a task that need not be awaited. An error other than ApiError is logged."""
    task = asyncio.create_task(coroutine)
    _background_tasks.add(task)
    task.add_done_callback(_finish_task)
    return task


def _finish_task(task: asyncio.Task[Any]) -> None:
    _background_tasks.discard(task)
    error = None if task.cancelled() else task.exception()
    if error is not None and not isinstance(error, ApiError):
        logger.error("task failed", exc_info=error)


def spawn_thread(function: Callable[[], Result]) -> Future[Result]:
    """Start a call that no timeout bounds, in a thread that delays no other call and no exit."""
    future = Future[Result]()
    future.set_running_or_notify_cancel()  # One waiter's cancellation must not reach the others.

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


@contextmanager
def translate_defects(description: str) -> Iterator[None]:
    """Log any error other than ApiError, and raise UnavailableError, which ends no loop."""
    try:
        yield
    except ApiError:
        raise
    except Exception as error:
        logger.exception("task failed")
        raise UnavailableError(f"{description} failed unexpectedly; see the node's log") from error


class FanOut(Generic[Result]):
    """One call per node. Calls that a wait does not need continue, and still add results."""

    def __init__(self, calls: Mapping[int, Awaitable[Result]]) -> None:
        self.results: dict[int, Result] = {}
        self.errors: dict[int, BaseException] = {}
        self.pending = {
            node: spawn_task(call) if isinstance(call, Coroutine) else asyncio.ensure_future(call)
            for node, call in calls.items()
        }
        self._progressed = asyncio.Event()
        for node_index, future in self.pending.items():
            future.add_done_callback(partial(self._record_outcome, node_index))

    async def wait_until(self, is_sufficient: Callable[[], bool]) -> bool:
        """Return True once `is_sufficient` holds, or False if all calls end before that."""
        while not is_sufficient():
            if not self.pending:
                return False
            self._progressed.clear()
            await self._progressed.wait()
        return True

    async def wait_for_all(self, timeout_seconds: float) -> None:
        if self.pending:
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await self.wait_until(lambda: not self.pending)

    def _record_outcome(self, node_index: int, future: asyncio.Future[Result]) -> None:
        del self.pending[node_index]
        if error := asyncio.CancelledError() if future.cancelled() else future.exception():
            self.errors[node_index] = error
        else:
            self.results[node_index] = future.result()
        self._progressed.set()
