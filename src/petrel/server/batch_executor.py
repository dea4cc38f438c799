"""Running many short blocking steps in few hand-overs to a thread."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Generic, NamedTuple, TypeVar

from petrel.server.concurrency import spawn_task

Result = TypeVar("Result")
Runner = Callable[[Callable[[], list[Result | Exception]]], Awaitable[list[Result | Exception]]]

MAX_BATCH_STEP_COUNT = 8


class _Step(NamedTuple, Generic[Result]):
    function: Callable[[], Result]
    completion: asyncio.Future[Result]


class BatchExecutor(Generic[Result]):
    """A step starts at once if fewer than `max_running_count` batches run, so batches form only
    under load. The steps of a batch complete together, which lets the next stage batch them too.
    """

    def __init__(self, runner: Runner[Result], max_running_count: int) -> None:
        self._runner = runner
        self._free_slot_count = max_running_count
        self._steps: deque[_Step[Result]] = deque()

    def submit_step(self, function: Callable[[], Result]) -> asyncio.Future[Result]:
        """Return the future of `function()`. Cancelling it drops a step that has not started."""
        step = _Step(function, asyncio.Future[Result]())
        self._steps.append(step)
        if self._free_slot_count:
            self._free_slot_count -= 1
            spawn_task(self._run_batches())
        return step.completion

    async def _run_batches(self) -> None:
        try:
            while self._steps:
                step_count = min(len(self._steps), MAX_BATCH_STEP_COUNT)
                await self._run_batch([self._steps.popleft() for _ in range(step_count)])
        finally:
            self._free_slot_count += 1

    async def _run_batch(self, steps: list[_Step[Result]]) -> None:
        steps = [step for step in steps if not step.completion.cancelled()]
        outcomes = await self._runner(partial(_call_functions, [step.function for step in steps]))
        for step, outcome in zip(steps, outcomes, strict=True):
            if step.completion.cancelled():
                continue
            if isinstance(outcome, Exception):
                step.completion.set_exception(outcome)
            else:
                step.completion.set_result(outcome)


def _call_functions(functions: list[Callable[[], Result]]) -> list[Result | Exception]:
    outcomes: list[Result | Exception] = []
    for function in functions:
        try:
            outcomes.append(function())
        except Exception as error:  # The step's future raises it again.
            outcomes.append(error)
    return outcomes
