"""Running many short blocking steps with few thread switches."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import islice
from typing import Generic, TypeVar

from petrel.rpc.batch_queue import BatchQueue

Result = TypeVar("Result")
Runner = Callable[[Callable[[], list[Result | Exception]]], Awaitable[list[Result | Exception]]]

MAX_BATCH_STEP_COUNT = 8


class BatchExecutor(Generic[Result]):
    """The steps of a batch complete together, which lets the next stage batch them too."""

    def __init__(self, runner: Runner[Result], max_running_count: int) -> None:
        self._queue = BatchQueue[Callable[[], Result], Result](
            lambda functions: runner(partial(_call_functions, functions)),
            lambda functions: len(list(islice(functions, MAX_BATCH_STEP_COUNT))),
            max_running_count,
        )

    def submit_step(self, function: Callable[[], Result]) -> asyncio.Future[Result]:
        """Return the future of `function()`. Cancelling it drops a step that has not started."""
        return self._queue.submit_item(function)


def _call_functions(functions: list[Callable[[], Result]]) -> list[Result | Exception]:
    outcomes: list[Result | Exception] = []
    for function in functions:
        try:
            outcomes.append(function())
        except Exception as error:  # The step's future raises it again.
            outcomes.append(error)
    return outcomes
