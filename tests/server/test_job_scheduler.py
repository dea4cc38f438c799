"""The assignment of jobs to nodes, on a simulated clock and with real coroutines."""

import asyncio
import math
import random
from collections import Counter

import pytest

from petrel.placement.membership import create_first_membership, get_fault_tolerance
from petrel.placement.placement import Placement
from petrel.protocol.errors import ApiError, UnavailableError
from petrel.server.publishing.job_scheduler import JobScheduler, dispatch_jobs

STEP_SECONDS = 1 / 16


def create_placement(node_count):
    return Placement(create_first_membership(node_count))


def simulate_jobs(job_count, node_count, job_seconds, failure_times=None, **options):
    """Return the (node, job) pairs in starting order, and the time at which all are finished.

    `job_seconds` has the duration of one job on each live node.
    """
    placement = create_placement(node_count)
    scheduler = JobScheduler(range(job_count), job_seconds, placement, now=0, **options)
    starts, running, finished = [], {}, set()
    for now in (step * STEP_SECONDS for step in range(2000)):
        for node in sorted(scheduler.nodes):
            if now >= (failure_times or {}).get(node, math.inf):
                scheduler.remove_node(node)
                continue
            if node in running and running[node][1] <= now:
                job, _ = running.pop(node)
                scheduler.finish_job(node, job, now)
                finished.add(job)
            if not scheduler.unfinished:
                assert finished == set(range(job_count))
                return starts, now
            if node not in running and (job := scheduler.start_job(node, now)) is not None:
                assert job not in finished
                starts.append((node, job))
                running[node] = (job, now + job_seconds[node])
    pytest.fail(f"jobs {scheduler.unfinished} never finish")


def test_equally_fast_owners_run_their_own_jobs_once_and_in_order():
    starts, seconds = simulate_jobs(31, 5, dict.fromkeys(range(5), 0.25))
    assert starts == [(job % 5, job) for job in range(31)]
    assert seconds == 7 * 0.25


def test_jobs_of_an_absent_owner_are_shared_without_delay():
    starts, seconds = simulate_jobs(12, 3, {0: 0.25, 2: 0.25})
    assert sorted(job for _, job in starts) == list(range(12))
    assert seconds == 6 * 0.25


def test_jobs_of_absent_owners_go_to_their_successors_however_fast_the_others_are():
    job_seconds = {0: 1, 2: 1.25, 4: 1.5}
    starts, _ = simulate_jobs(30, 5, job_seconds)
    assert sorted(starts) == sorted(
        (create_placement(5).get_assignee(job, [4, 2, 0]), job) for job in range(30)
    )
    assert Counter(node for node, _ in starts) == {0: 9, 2: 10, 4: 11}


def test_owner_that_is_less_than_twice_as_slow_keeps_its_jobs():
    starts, _ = simulate_jobs(12, 3, {0: 1, 1: 1, 2: 1.75})
    assert sorted(starts) == sorted((job % 3, job) for job in range(12))


def test_slow_owner_that_is_nearly_done_keeps_its_jobs():
    starts, _ = simulate_jobs(60, 3, {0: 0.25, 1: 0.25, 2: 0.625})
    assert sorted(starts) == sorted((job % 3, job) for job in range(60))


def test_much_slower_owner_loses_most_of_its_jobs():
    starts, seconds = simulate_jobs(60, 3, {0: 0.25, 1: 0.25, 2: 2.5})
    assert sum(node == 2 for node, _ in starts) < 10
    assert seconds < 20 * 2.5 / 2


def test_stalled_owner_loses_its_waiting_jobs_and_then_its_running_one():
    starts, seconds = simulate_jobs(9, 3, {0: 1, 1: 1, 2: math.inf})
    assert [job for node, job in starts if job % 3 != node] == [8, 5, 2]
    assert seconds == 2 * 3 + 2


@pytest.mark.parametrize(("owner_seconds", "moved_jobs"), [(4, []), (math.inf, [8, 5, 2])])
def test_takeover_waits_for_as_long_as_it_would_occupy_the_links(owner_seconds, moved_jobs):
    starts, seconds = simulate_jobs(9, 3, {0: 1, 1: 1, 2: owner_seconds}, fetch_seconds=10)
    assert [job for node, job in starts if job % 3 != node] == moved_jobs
    assert seconds == min(3 * owner_seconds, 3 + 10 + 2)


def is_standby(node, job):
    return create_placement(3).get_assignee(job, {0, 1, 2} - {job % 3}) == node


@pytest.mark.parametrize("owner_seconds", [0.5, 2.5, math.inf])
def test_standbys_relieve_a_slow_or_stalled_owner_without_delay(owner_seconds):
    job_seconds = {0: 0.25, 1: 0.25, 2: owner_seconds}
    starts, seconds = simulate_jobs(60, 3, job_seconds, has_inputs=is_standby)
    assert all(job % 3 == node or is_standby(node, job) for node, job in starts)
    assert seconds <= 60 / sum(1 / duration for duration in job_seconds.values()) + 0.25


def test_idle_nodes_repeat_a_running_job_once_and_the_newest_first():
    job_seconds = {0: 0.25, 1: 0.25, 2: 0.25, 3: 5, 4: 5}
    starts, seconds = simulate_jobs(5, 5, job_seconds, has_inputs=lambda node, job: job > 2)
    assert starts[5:] == [(0, 4), (1, 3)]
    assert seconds == 2 * 0.25


@pytest.mark.parametrize("has_inputs", [lambda *_: False, lambda *_: True, is_standby])
@pytest.mark.parametrize("node_count", [1, 3, 4, 9])
def test_every_job_finishes_while_a_minority_is_absent_stalled_or_failing(node_count, has_inputs):
    generator = random.Random(node_count)
    for _ in range(50):
        job_seconds = {node: generator.uniform(0.05, 0.5) for node in range(node_count)}
        failure_times = {}
        for node in generator.sample(range(node_count), get_fault_tolerance(node_count)):
            fault = generator.choice(["absent", "stalled", "failing"])
            if fault == "absent":
                del job_seconds[node]
            elif fault == "stalled":
                job_seconds[node] = math.inf
            else:
                failure_times[node] = generator.uniform(0, 2)
        job_count = generator.randint(1, 30)
        starts, _ = simulate_jobs(
            job_count, node_count, job_seconds, failure_times, has_inputs=has_inputs
        )
        assert len(set(starts)) == len(starts)


async def test_results_are_complete_despite_a_failing_and_a_stalled_node():
    failed_jobs, cancelled_jobs = [], []

    async def run_job(node, job):
        if node == 0:
            failed_jobs.append(job)
            raise UnavailableError("node 0 is unreachable")
        if node == 1:
            try:
                await asyncio.Future()
            finally:
                cancelled_jobs.append(job)
        return job * job

    results = await dispatch_jobs(range(20), list(range(5)), create_placement(5), 2, run_job)
    assert results == {job: job * job for job in range(20)}
    assert failed_jobs == [0, 5]
    assert len(cancelled_jobs) == 2


async def test_owners_are_asked_first_even_if_every_node_has_the_inputs():
    async def run_job(node, job):
        return node

    placement = create_placement(3)
    results = await dispatch_jobs(range(8), [0, 1, 2], placement, 8, run_job, lambda *_: True)
    assert results == {job: job % 3 for job in range(8)}


@pytest.mark.parametrize(("nodes", "detail"), [([0, 1], "node 1 failed"), ([], "no node")])
async def test_last_error_is_raised_when_no_node_remains(nodes, detail):
    async def run_job(node, job):
        raise UnavailableError(f"node {node} failed")

    with pytest.raises(ApiError, match=detail):
        await dispatch_jobs(range(4), nodes, create_placement(3), 1, run_job)


def test_repeats_of_a_job_whose_inputs_are_being_fetched_back_off():
    """Node 0 is absent, and all its successors are stuck on its job."""
    scheduler = JobScheduler([0], range(1, 9), create_placement(9), now=0)
    start_times = []
    for now in (step / 4 for step in range(160)):
        for node in range(1, 9):
            if scheduler.start_job(node, now) is not None:
                start_times.append(now)
    assert start_times == [0, 2, 10]


def test_one_slow_job_does_not_delay_the_takeover_of_a_stalled_one():
    scheduler = JobScheduler(range(9), range(9), create_placement(9), now=0)
    assert [scheduler.start_job(node, 0) for node in range(9)] == list(range(9))
    for node in range(7):
        scheduler.finish_job(node, node, now=1)
        assert scheduler.start_job(node, now=1) is None
    scheduler.finish_job(7, 7, now=30)
    assert scheduler.start_job(7, now=30) == 8
