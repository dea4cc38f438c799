"""Assigning idempotent tasks to nodes, with takeover from dead and slow owners."""

import asyncio
import time
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

from petrel.placement.placement import Placement
from petrel.protocol.errors import ApiError, UnavailableError
from petrel.rpc.tasks import spawn_task

TAKEOVER_DELAY_SECONDS = 0.5

Result = TypeVar("Result")


class TaskScheduler:
    """Pure scheduling state.

    A node takes its own tasks and its share of absent owners' in index order. Another node reads
    a shard over the network, which is several times slower, so it takes over from a live owner only
    once that owner has needed twice as long as most nodes, and `takeover_delay_seconds` at least,
    and then only if the owner has stalled or a third of its tasks have not started.
    """

    def __init__(
        self,
        tasks: Iterable[int],
        nodes: Iterable[int],
        placement: Placement,
        now: float,
        takeover_delay_seconds: float = TAKEOVER_DELAY_SECONDS,
    ) -> None:
        self.nodes = set(nodes)
        self.unfinished = set(tasks)
        self._placement = placement
        self._started_at = now
        self._takeover_delay_seconds = takeover_delay_seconds
        self._start_times: dict[int, dict[int, float]] = {}
        """Unfinished task -> running node -> start time."""
        self._queues = self._assign_waiting_tasks()
        self._idle_nodes: set[int] = set()
        self._finished_counts = Counter[int]()
        self._longest_seconds = 0.0
        self._takeover_at: float | None = None

    def start_task(self, node_index: int, now: float) -> int | None:
        """Return the task that the node should run now, if any."""
        task = self._select_task(node_index, now)
        if task is not None:
            self._start_times.setdefault(task, {})[node_index] = now
        return task

    def finish_task(self, node_index: int, task: int, now: float) -> None:
        self.unfinished.discard(task)
        self._finished_counts[node_index] += 1
        if start_times := self._start_times.pop(task, None):
            seconds = now - start_times.get(node_index, now)
            self._longest_seconds = max(self._longest_seconds, seconds)

    def remove_node(self, node_index: int) -> None:
        self.nodes.discard(node_index)
        for task, start_times in list(self._start_times.items()):
            if start_times.keys() == {node_index}:
                del self._start_times[task]
            start_times.pop(node_index, None)
        self._queues = self._assign_waiting_tasks()

    def get_takeover_delay(self, now: float) -> float | None:
        """Return the seconds until `start_task` may change its answer with no other event."""
        if self._takeover_at is None:
            return None
        times = [self._takeover_at, *map(self._get_overdue_time, self._start_times)]
        return min((time - now for time in times if time > now), default=None)

    def _assign_waiting_tasks(self) -> dict[int, deque[int]]:
        queues: dict[int, deque[int]] = {node: deque() for node in self.nodes}
        for task in sorted(self.unfinished.difference(self._start_times)) if queues else ():
            queues[self._placement.get_assignee(task, self.nodes)].append(task)
        return queues

    def _select_task(self, node_index: int, now: float) -> int | None:
        queue = self._queues[node_index]
        while queue:
            if (task := queue.popleft()) in self.unfinished:
                return task
        if any(node_index in start_times for start_times in self._start_times.values()):
            return None
        self._idle_nodes.add(node_index)
        if self._takeover_at is None and 2 * len(self._idle_nodes & self.nodes) >= len(self.nodes):
            self._takeover_at = now + max(self._takeover_delay_seconds, now - self._started_at)
        if self._takeover_at is None or now < self._takeover_at:
            return None
        if queues := [q for node, q in self._queues.items() if q and self._is_lagging(node, now)]:
            return max(queues, key=lambda queue: queue[-1]).pop()
        overdue = (task for task in self._start_times if self._get_overdue_time(task) <= now)
        return min(overdue, default=None)

    def _is_lagging(self, node_index: int, now: float) -> bool:
        """A node with waiting tasks and no running one is stuck on tasks that others finished."""
        start_times = [t[node_index] for t in self._start_times.values() if node_index in t]
        return (
            not start_times
            or min(start_times) + self._get_max_task_seconds() <= now
            or 2 * len(self._queues[node_index]) > self._finished_counts[node_index]
        )

    def _get_overdue_time(self, task: int) -> float:
        return max(self._start_times[task].values()) + self._get_max_task_seconds()

    def _get_max_task_seconds(self) -> float:
        return 2 * self._longest_seconds + self._takeover_delay_seconds


async def dispatch_tasks(
    tasks: Iterable[int],
    nodes: list[int],
    placement: Placement,
    tasks_per_node: int,
    run_task: Callable[[int, int], Coroutine[Any, Any, Result]],
    takeover_delay_seconds: float = TAKEOVER_DELAY_SECONDS,
) -> dict[int, Result]:
    """Call `run_task(node, task)` until every task has a result.

    A node that raises ApiError gets no further task; if all do, the last error is raised.
    """
    scheduler = TaskScheduler(tasks, nodes, placement, time.monotonic(), takeover_delay_seconds)
    results: dict[int, Result] = {}
    last_error: ApiError = UnavailableError("no node is operational")
    calls: dict[asyncio.Task[Result], tuple[int, int]] = {}
    try:
        while scheduler.unfinished:
            if not scheduler.nodes:
                raise last_error
            now, call_counts = time.monotonic(), Counter(node for node, _ in calls.values())
            for node in sorted(scheduler.nodes):
                for _ in range(tasks_per_node - call_counts[node]):
                    if (task := scheduler.start_task(node, now)) is not None:
                        calls[spawn_task(run_task(node, task))] = node, task
            await asyncio.wait(
                calls,
                timeout=scheduler.get_takeover_delay(now),
                return_when=asyncio.FIRST_COMPLETED,
            )
            for call in [call for call in calls if call.done()]:
                node, task = calls.pop(call)
                try:
                    results[task] = call.result()
                    scheduler.finish_task(node, task, time.monotonic())
                except ApiError as error:
                    last_error = error
                    scheduler.remove_node(node)
    finally:
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)
    return results
