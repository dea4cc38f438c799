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
InputCheck = Callable[[int, int], bool]
"""Returns whether a node (the first argument) has the inputs of a task without the network."""


class TaskScheduler:
    """Pure scheduling state.

    A node takes its own tasks and its share of absent owners' in index order. It then takes other
    nodes' waiting tasks for which it `has_inputs`, and once idle, repeats such running ones.

    Reading the inputs over the network is several times slower. So a node takes any other task
    from a live owner only once that owner has needed twice as long as most nodes, and
    TAKEOVER_DELAY_SECONDS at least, and then only if the owner has stalled or a third of its tasks
    have not started.
    """

    def __init__(
        self,
        tasks: Iterable[int],
        nodes: Iterable[int],
        placement: Placement,
        now: float,
        has_inputs: InputCheck = lambda node_index, task: False,
    ) -> None:
        self.nodes = set(nodes)
        self.unfinished = set(tasks)
        self._placement = placement
        self._started_at = now
        self._has_inputs = has_inputs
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
        if (waiting_task := self._steal_waiting_task(node_index)) is not None:
            return waiting_task
        if any(node_index in start_times for start_times in self._start_times.values()):
            return None
        # The task that started last has the most work left.
        for task, start_times in reversed(self._start_times.items()):
            if len(start_times) == 1 and self._has_inputs(node_index, task):
                return task
        self._idle_nodes.add(node_index)
        if self._takeover_at is None and 2 * len(self._idle_nodes & self.nodes) >= len(self.nodes):
            self._takeover_at = now + max(TAKEOVER_DELAY_SECONDS, now - self._started_at)
        if self._takeover_at is None or now < self._takeover_at:
            return None
        if queues := [q for node, q in self._queues.items() if q and self._is_lagging(node, now)]:
            return max(queues, key=lambda queue: queue[-1]).pop()
        overdue = (task for task in self._start_times if self._get_overdue_time(task) <= now)
        return min(overdue, default=None)

    def _steal_waiting_task(self, node_index: int) -> int | None:
        if not self._finished_counts[node_index]:
            return None  # Their owners may not have been asked yet.
        for queue in sorted(self._queues.values(), key=len, reverse=True):
            for task in reversed(queue):
                if self._has_inputs(node_index, task):
                    queue.remove(task)
                    return task
        return None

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
        return 2 * self._longest_seconds + TAKEOVER_DELAY_SECONDS


async def dispatch_tasks(
    tasks: Iterable[int],
    nodes: list[int],
    placement: Placement,
    tasks_per_node: int,
    run_task: Callable[[int, int], Coroutine[Any, Any, Result]],
    has_inputs: InputCheck = lambda node_index, task: False,
) -> dict[int, Result]:
    """Call `run_task(node, task)` until every task has a result.

    A node that raises ApiError gets no further task; if all do, the last error is raised.
    """
    scheduler = TaskScheduler(tasks, nodes, placement, time.monotonic(), has_inputs)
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
                    if (task := scheduler.start_task(node, now)) is None:
                        break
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
