"""Assigning idempotent tasks to nodes, with takeover from dead and slow owners."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from petrel.placement.placement import Placement
from petrel.protocol.errors import ApiError, UnavailableError

MIN_TAKEOVER_DELAY_SECONDS = 0.5
POLL_INTERVAL_SECONDS = 0.05

Result = TypeVar("Result")


class TaskBoard:
    """Pure scheduling state.

    A node takes its own tasks and its share of absent owners' in index order. Another node reads
    a shard over the network, which is several times slower, so it takes over from a live owner only
    once that owner has needed twice as long as most nodes.
    """

    def __init__(
        self, tasks: Iterable[int], nodes: Iterable[int], placement: Placement, now: float
    ) -> None:
        self.nodes = set(nodes)
        self.unfinished = sorted(tasks)
        self._placement = placement
        self._started_at = now
        self._start_times: dict[int, dict[int, float]] = defaultdict(dict)
        """Task -> running node -> start time."""
        self._idle_nodes: set[int] = set()
        self._longest_seconds = 0.0
        self._takeover_at: float | None = None

    def start_task(self, node_index: int, now: float) -> int | None:
        """Return the task that the node should run now, if any."""
        task = self._select_task(node_index, now)
        if task is not None:
            self._start_times[task][node_index] = now
        return task

    def finish_task(self, node_index: int, task: int, now: float) -> None:
        started_at = self._start_times[task].pop(node_index, now)
        if task in self.unfinished:
            self.unfinished.remove(task)
            self._longest_seconds = max(self._longest_seconds, now - started_at)

    def remove_node(self, node_index: int) -> None:
        self.nodes.discard(node_index)
        for start_times in self._start_times.values():
            start_times.pop(node_index, None)

    def _select_task(self, node_index: int, now: float) -> int | None:
        waiting = [task for task in self.unfinished if not self._start_times[task]]
        for task in waiting:
            if self._placement.get_assignee(task, self.nodes) == node_index:
                return task
        if any(node_index in self._start_times[task] for task in self.unfinished):
            return None
        self._idle_nodes.add(node_index)
        if self._takeover_at is None and 2 * len(self._idle_nodes & self.nodes) >= len(self.nodes):
            self._takeover_at = now + max(MIN_TAKEOVER_DELAY_SECONDS, now - self._started_at)
        if self._takeover_at is None or now < self._takeover_at:
            return None
        if waiting:
            return waiting[-1]
        overdue_before = now - 2 * self._longest_seconds - MIN_TAKEOVER_DELAY_SECONDS
        overdue = (
            t for t in self.unfinished if max(self._start_times[t].values()) < overdue_before
        )
        return next(overdue, None)


async def distribute_tasks(
    tasks: Iterable[int],
    nodes: list[int],
    placement: Placement,
    tasks_per_node: int,
    run_task: Callable[[int, int], Awaitable[Result]],
) -> dict[int, Result]:
    """Call `run_task(node, task)` until every task has a result.

    A node that raises ApiError gets no further task; if all do, the last error is raised.
    """
    board = TaskBoard(tasks, nodes, placement, time.monotonic())
    results: dict[int, Result] = {}
    last_error: ApiError = UnavailableError("no node is operational")
    finished = asyncio.Event()

    async def feed_node(node_index: int) -> None:
        nonlocal last_error
        while board.unfinished and node_index in board.nodes:
            task = board.start_task(node_index, time.monotonic())
            if task is None:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)
                continue
            try:
                results[task] = await run_task(node_index, task)
                board.finish_task(node_index, task, time.monotonic())
            except ApiError as error:
                last_error = error
                board.remove_node(node_index)
        if not board.unfinished or not board.nodes:
            finished.set()

    if nodes:
        async with asyncio.TaskGroup() as group:
            feeders = [group.create_task(feed_node(i)) for i in nodes * tasks_per_node]
            await finished.wait()
            for feeder in feeders:
                feeder.cancel()
    if board.unfinished:
        raise last_error
    return results
