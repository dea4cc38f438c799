"""The assignment of tasks to nodes, on a simulated clock and with real coroutines."""

import asyncio
import math
import random
from collections import Counter

import pytest

from petrel.placement.membership import create_first_membership, get_fault_tolerance
from petrel.placement.placement import Placement
from petrel.protocol.errors import ApiError, UnavailableError
from petrel.server.publishing.task_scheduler import TaskScheduler, dispatch_tasks

STEP_SECONDS = 1 / 16


def create_placement(node_count):
    return Placement(create_first_membership(node_count))


def simulate_tasks(task_count, node_count, task_seconds, failure_times=None, **options):
    """Return the (node, task) pairs in starting order, and the time at which all are finished.

    `task_seconds` has the duration of one task on each live node.
    """
    placement = create_placement(node_count)
    scheduler = TaskScheduler(range(task_count), task_seconds, placement, now=0, **options)
    starts, running, finished = [], {}, set()
    for now in (step * STEP_SECONDS for step in range(2000)):
        for node in sorted(scheduler.nodes):
            if now >= (failure_times or {}).get(node, math.inf):
                scheduler.remove_node(node)
                continue
            if node in running and running[node][1] <= now:
                task, _ = running.pop(node)
                scheduler.finish_task(node, task, now)
                finished.add(task)
            if not scheduler.unfinished:
                assert finished == set(range(task_count))
                return starts, now
            if node not in running and (task := scheduler.start_task(node, now)) is not None:
                assert task not in finished
                starts.append((node, task))
                running[node] = (task, now + task_seconds[node])
    pytest.fail(f"tasks {scheduler.unfinished} never finish")


def test_equally_fast_owners_run_their_own_tasks_once_and_in_order():
    starts, seconds = simulate_tasks(31, 5, dict.fromkeys(range(5), 0.25))
    assert starts == [(task % 5, task) for task in range(31)]
    assert seconds == 7 * 0.25


def test_tasks_of_an_absent_owner_are_shared_without_delay():
    starts, seconds = simulate_tasks(12, 3, {0: 0.25, 2: 0.25})
    assert sorted(task for _, task in starts) == list(range(12))
    assert seconds == 6 * 0.25


def test_tasks_of_absent_owners_go_to_their_successors_however_fast_the_others_are():
    task_seconds = {0: 1, 2: 1.25, 4: 1.5}
    starts, _ = simulate_tasks(30, 5, task_seconds)
    assert sorted(starts) == sorted(
        (create_placement(5).get_assignee(task, [4, 2, 0]), task) for task in range(30)
    )
    assert Counter(node for node, _ in starts) == {0: 10, 2: 10, 4: 10}


def test_owner_that_is_less_than_twice_as_slow_keeps_its_tasks():
    starts, _ = simulate_tasks(12, 3, {0: 1, 1: 1, 2: 1.75})
    assert sorted(starts) == sorted((task % 3, task) for task in range(12))


def test_slow_owner_that_is_nearly_done_keeps_its_tasks():
    starts, _ = simulate_tasks(60, 3, {0: 0.25, 1: 0.25, 2: 0.625})
    assert sorted(starts) == sorted((task % 3, task) for task in range(60))


def test_much_slower_owner_loses_most_of_its_tasks():
    starts, seconds = simulate_tasks(60, 3, {0: 0.25, 1: 0.25, 2: 2.5})
    assert sum(node == 2 for node, _ in starts) < 10
    assert seconds < 20 * 2.5 / 2


def test_stalled_owner_loses_its_waiting_tasks_and_then_its_running_one():
    starts, seconds = simulate_tasks(9, 3, {0: 1, 1: 1, 2: math.inf})
    assert [task for node, task in starts if task % 3 != node] == [8, 5, 2]
    assert seconds == 2 * 3 + 2


def is_standby(node, task):
    return create_placement(3).get_assignee(task, {0, 1, 2} - {task % 3}) == node


@pytest.mark.parametrize("owner_seconds", [0.5, 2.5, math.inf])
def test_standbys_relieve_a_slow_or_stalled_owner_without_delay(owner_seconds):
    task_seconds = {0: 0.25, 1: 0.25, 2: owner_seconds}
    starts, seconds = simulate_tasks(60, 3, task_seconds, has_inputs=is_standby)
    assert all(task % 3 == node or is_standby(node, task) for node, task in starts)
    assert seconds <= 60 / sum(1 / duration for duration in task_seconds.values()) + 0.25


def test_idle_nodes_repeat_a_running_task_once_and_the_newest_first():
    task_seconds = {0: 0.25, 1: 0.25, 2: 0.25, 3: 5, 4: 5}
    starts, seconds = simulate_tasks(5, 5, task_seconds, has_inputs=lambda node, task: task > 2)
    assert starts[5:] == [(0, 4), (1, 3)]
    assert seconds == 2 * 0.25


@pytest.mark.parametrize("has_inputs", [lambda *_: False, lambda *_: True, is_standby])
@pytest.mark.parametrize("node_count", [1, 3, 4, 9])
def test_every_task_finishes_while_a_minority_is_absent_stalled_or_failing(node_count, has_inputs):
    generator = random.Random(node_count)
    for _ in range(50):
        task_seconds = {node: generator.uniform(0.05, 0.5) for node in range(node_count)}
        failure_times = {}
        for node in generator.sample(range(node_count), get_fault_tolerance(node_count)):
            fault = generator.choice(["absent", "stalled", "failing"])
            if fault == "absent":
                del task_seconds[node]
            elif fault == "stalled":
                task_seconds[node] = math.inf
            else:
                failure_times[node] = generator.uniform(0, 2)
        task_count = generator.randint(1, 30)
        starts, _ = simulate_tasks(
            task_count, node_count, task_seconds, failure_times, has_inputs=has_inputs
        )
        assert len(set(starts)) == len(starts)


async def test_results_are_complete_despite_a_failing_and_a_stalled_node():
    failed_tasks, cancelled_tasks = [], []

    async def run_task(node, task):
        if node == 0:
            failed_tasks.append(task)
            raise UnavailableError("node 0 is unreachable")
        if node == 1:
            try:
                await asyncio.Future()
            finally:
                cancelled_tasks.append(task)
        return task * task

    results = await dispatch_tasks(range(20), list(range(5)), create_placement(5), 2, run_task)
    assert results == {task: task * task for task in range(20)}
    assert failed_tasks == [0, 5]
    assert len(cancelled_tasks) == 2


async def test_owners_are_asked_first_even_if_every_node_has_the_inputs():
    async def run_task(node, task):
        return node

    placement = create_placement(3)
    results = await dispatch_tasks(range(8), [0, 1, 2], placement, 8, run_task, lambda *_: True)
    assert results == {task: task % 3 for task in range(8)}


@pytest.mark.parametrize(("nodes", "detail"), [([0, 1], "node 1 failed"), ([], "no node")])
async def test_last_error_is_raised_when_no_node_remains(nodes, detail):
    async def run_task(node, task):
        raise UnavailableError(f"node {node} failed")

    with pytest.raises(ApiError, match=detail):
        await dispatch_tasks(range(4), nodes, create_placement(3), 1, run_task)
