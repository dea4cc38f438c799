"""Assigning idempotent jobs to nodes, with takeover from dead and slow owners."""

import asyncio
import time
from bisect import insort
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Iterable, Mapping
from typing import Any, TypeVar

from petrel.placement.placement import Placement
from petrel.protocol.errors import ApiError, UnavailableError
from petrel.rpc.tasks import spawn_task

TAKEOVER_DELAY_SECONDS = 0.5
FETCH_BACKOFF_FACTOR = 4
"""Each node that fetches a job's inputs delays the next repeat, which would share the links."""

Result = TypeVar("Result")
InputCheck = Callable[[int, int], bool]
"""Returns whether a node (the first argument) has the inputs of a job without the network."""


class JobScheduler:
    """Pure scheduling state.

    A node takes its own jobs and its share of absent owners' in index order. It then takes other
    nodes' waiting jobs for which it `has_inputs`, and once idle, repeats such running ones.

    Reading the inputs over the network is several times slower. So a node takes any other job
    from a live owner only once that owner has needed twice as long as most nodes, and
    TAKEOVER_DELAY_SECONDS and `fetch_seconds` at least, and then only if the owner has stalled or
    a third of its jobs have not started.
    """

    def __init__(
        self,
        jobs: Iterable[int],
        nodes: Iterable[int],
        placement: Placement,
        now: float,
        has_inputs: InputCheck = lambda node_index, job: False,
        fetch_seconds: float = 0,
        assignees: Mapping[int, int] | None = None,
    ) -> None:
        """`fetch_seconds` is for how long one owner's inputs would occupy the links of all.

        `assignees` has nodes by job, and overrides `placement` while those are in `nodes`.
        """
        self.nodes = set(nodes)
        self.unfinished = set(jobs)
        self._placement = placement
        self._assignees = assignees or {}
        self._started_at = now
        self._has_inputs = has_inputs
        self._min_delay_seconds = max(TAKEOVER_DELAY_SECONDS, fetch_seconds)
        self._start_times: dict[int, dict[int, float]] = {}
        """Unfinished job -> running node -> start time."""
        self._queues = self._assign_waiting_jobs()
        self._idle_nodes: set[int] = set()
        self._finished_counts = Counter[int]()
        self._durations: list[float] = []
        """Ascending."""
        self._takeover_at: float | None = None

    def start_job(self, node_index: int, now: float) -> int | None:
        """Return the job that the node should run now, if any."""
        job = self._select_job(node_index, now)
        if job is not None:
            self._start_times.setdefault(job, {})[node_index] = now
        return job

    def finish_job(self, node_index: int, job: int, now: float) -> None:
        self.unfinished.discard(job)
        self._finished_counts[node_index] += 1
        if start_times := self._start_times.pop(job, None):
            insort(self._durations, now - start_times.get(node_index, now))

    def remove_node(self, node_index: int) -> None:
        self.nodes.discard(node_index)
        for job, start_times in list(self._start_times.items()):
            if start_times.keys() == {node_index}:
                del self._start_times[job]
            start_times.pop(node_index, None)
        self._queues = self._assign_waiting_jobs()

    def get_takeover_delay(self, now: float) -> float | None:
        """Return the seconds until `start_job` may change its answer with no other event."""
        if self._takeover_at is None:
            return None
        times = [self._takeover_at, *map(self._get_overdue_time, self._start_times)]
        return min((time - now for time in times if time > now), default=None)

    def _assign_waiting_jobs(self) -> dict[int, deque[int]]:
        queues: dict[int, deque[int]] = {node: deque() for node in self.nodes}
        for job in sorted(self.unfinished.difference(self._start_times)) if queues else ():
            if (node := self._assignees.get(job)) is None or node not in queues:
                node = self._placement.get_assignee(job, self.nodes)
            queues[node].append(job)
        return queues

    def _select_job(self, node_index: int, now: float) -> int | None:
        queue = self._queues[node_index]
        while queue:
            if (job := queue.popleft()) in self.unfinished:
                return job
        if (waiting_job := self._steal_waiting_job(node_index)) is not None:
            return waiting_job
        if any(node_index in start_times for start_times in self._start_times.values()):
            return None
        # The job that started last has the most work left.
        for job, start_times in reversed(self._start_times.items()):
            if len(start_times) == 1 and self._has_inputs(node_index, job):
                return job
        self._idle_nodes.add(node_index)
        if self._takeover_at is None and 2 * len(self._idle_nodes & self.nodes) >= len(self.nodes):
            self._takeover_at = now + max(self._min_delay_seconds, now - self._started_at)
        if self._takeover_at is None or now < self._takeover_at:
            return None
        if queues := [q for node, q in self._queues.items() if q and self._is_lagging(node, now)]:
            return max(queues, key=lambda queue: queue[-1]).pop()
        overdue = (job for job in self._start_times if self._get_overdue_time(job) <= now)
        return min(overdue, default=None)

    def _steal_waiting_job(self, node_index: int) -> int | None:
        if not self._finished_counts[node_index]:
            return None  # Their owners may not have been asked yet.
        for queue in sorted(self._queues.values(), key=len, reverse=True):
            for job in reversed(queue):
                if self._has_inputs(node_index, job):
                    queue.remove(job)
                    return job
        return None

    def _is_lagging(self, node_index: int, now: float) -> bool:
        """A node with waiting jobs and no running one is stuck on jobs that others finished."""
        start_times = [t[node_index] for t in self._start_times.values() if node_index in t]
        return (
            not start_times
            or min(start_times) + self._get_max_job_seconds() <= now
            or 2 * len(self._queues[node_index]) > self._finished_counts[node_index]
        )

    def _get_overdue_time(self, job: int) -> float:
        start_times, owner = self._start_times[job], self._placement.get_owner(job)
        fetch_count = sum(n != owner and not self._has_inputs(n, job) for n in start_times)
        factor: int = FETCH_BACKOFF_FACTOR**fetch_count
        return max(start_times.values()) + factor * self._get_max_job_seconds()

    def _get_max_job_seconds(self) -> float:
        """Use the upper quartile: with the maximum, one slow node would excuse all others."""
        typical_seconds = self._durations[len(self._durations) * 3 // 4] if self._durations else 0
        return 2 * typical_seconds + TAKEOVER_DELAY_SECONDS


async def dispatch_jobs(
    jobs: Iterable[int],
    nodes: list[int],
    placement: Placement,
    jobs_per_node: int,
    run_job: Callable[[int, int], Coroutine[Any, Any, Result]],
    has_inputs: InputCheck = lambda node_index, job: False,
    fetch_seconds: float = 0,
    assignees: Mapping[int, int] | None = None,
) -> dict[int, Result]:
    """Call `run_job(node, job)` until every job has a result.

    A node that raises ApiError gets no further job; if all do, the last error is raised.
    """
    scheduler = JobScheduler(
        jobs, nodes, placement, time.monotonic(), has_inputs, fetch_seconds, assignees
    )
    results: dict[int, Result] = {}
    last_error: ApiError = UnavailableError("no node is operational")
    calls: dict[asyncio.Task[Result], tuple[int, int]] = {}
    try:
        while scheduler.unfinished:
            if not scheduler.nodes:
                raise last_error
            now, call_counts = time.monotonic(), Counter(node for node, _ in calls.values())
            for node in sorted(scheduler.nodes):
                for _ in range(jobs_per_node - call_counts[node]):
                    if (job := scheduler.start_job(node, now)) is None:
                        break
                    calls[spawn_task(run_job(node, job))] = node, job
            await asyncio.wait(
                calls,
                timeout=scheduler.get_takeover_delay(now),
                return_when=asyncio.FIRST_COMPLETED,
            )
            for call in [call for call in calls if call.done()]:
                node, job = calls.pop(call)
                try:
                    results[job] = call.result()
                    scheduler.finish_job(node, job, time.monotonic())
                except ApiError as error:
                    last_error = error
                    scheduler.remove_node(node)
    finally:
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)
    return results
