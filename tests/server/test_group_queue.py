"""When a GroupQueue starts its groups, in virtual time."""

import asyncio

import pytest

from petrel.protocol.errors import StorageFullError
from petrel.server.group_queue import GroupLimits, GroupQueue
from tests.metadata.simulated_etcd import VirtualTimeLoop

LIMITS = GroupLimits(
    interval_seconds=10, sufficient_bytes=5, max_group_bytes=8, max_running_bytes=1
)


def run_queue(arrivals, group_seconds=0):
    """`arrivals` has each item's time and size. Return the groups by start, and the results."""
    groups = []

    async def process_group(items):
        groups.append((pytest.approx(asyncio.get_running_loop().time(), abs=0.01), items))
        await asyncio.sleep(group_seconds)
        if "failing" in items:
            raise StorageFullError("full")
        return len(items)

    async def submit_item(queue, item):
        await asyncio.sleep(arrivals[item][0])
        future = queue.submit_item(item, arrivals[item][1])
        if item == "cancelled":
            queue.cancel_item(future)
        return await future

    async def submit_items():
        queue = GroupQueue(process_group, LIMITS)
        calls = [submit_item(queue, item) for item in arrivals]
        return await asyncio.gather(*calls, return_exceptions=True)

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return groups, runner.run(submit_items())


def test_idle_queue_starts_at_once_and_busy_queue_once_per_interval():
    groups, results = run_queue({"a": (0, 1), "b": (1, 1), "c": (9, 1), "d": (25, 1)})
    assert groups == [(0, ["a"]), (10, ["b", "c"]), (25, ["d"])]
    assert results == [1, 2, 2, 1]


def test_sufficient_group_does_not_wait_and_cancelled_item_does_not_count():
    groups, _ = run_queue({"a": (0, 1), "cancelled": (1, 4), "b": (2, 4), "c": (3, 1)})
    assert groups == [(0, ["a"]), (3, ["b", "c"])]


def test_groups_respect_their_size_and_the_running_bytes():
    groups, _ = run_queue({"a": (0, 0), "b": (1, 5), "c": (2, 5), "d": (3, 5)}, group_seconds=30)
    assert groups == [(0, ["a"]), (30, ["b", "c"]), (60, ["d"])]


def test_error_fails_only_its_group():
    _, results = run_queue({"a": (0, 1), "failing": (1, 1), "b": (2, 1), "c": (11, 1)})
    assert list(map(type, results)) == [int, StorageFullError, StorageFullError, int]


async def test_deferred_items_wait_for_their_start_even_after_an_earlier_group():
    groups = []

    async def process_group(items):
        groups.append(items)

    queue = GroupQueue(process_group, GroupLimits(0, 1, 100, 100))
    first, second = queue.submit_item("first", 1), queue.defer_item("second", 1)
    await first
    third = queue.defer_item("third", 1)
    queue.start_items()
    await asyncio.gather(second, third)
    assert groups == [["first"], ["second", "third"]]
