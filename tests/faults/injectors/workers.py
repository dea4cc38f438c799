"""Faults of single worker processes. They hit every node, because no node counts as failed."""

import asyncio
from contextlib import suppress

import psutil

from tests.faults.clients.progress import wait_until_resolved
from tests.faults.injectors.context import Injection

WORKER_NAMES = ["petrel-bytes", "petrel-compute"]
MEAN_KILL_INTERVAL_SECONDS = 0.3


def select_workers(injection: Injection, node) -> list[psutil.Process]:
    """Return one worker of each kind that the node has at this moment."""
    groups = filter(None, map(node.find_processes, WORKER_NAMES))
    return [injection.random.choice(workers) for workers in groups]


async def kill_workers(injection: Injection):
    """Keep killing single workers until a whole round has been published."""

    async def kill_repeatedly():
        while True:
            for worker in select_workers(injection, injection.random.choice(injection.targets)):
                with suppress(psutil.NoSuchProcess):
                    worker.kill()
            await asyncio.sleep(injection.random.expovariate(1 / MEAN_KILL_INTERVAL_SECONDS))

    injection.targets = injection.run.nodes
    await injection.wait_for_phase()
    killer = asyncio.create_task(kill_repeatedly())
    try:
        await injection.hold(requires_progress=True)
    finally:
        killer.cancel()
    assert all(node.is_running for node in injection.targets)


async def pause_workers(injection: Injection):
    """Stop one worker of each kind in every node. Half resume soon; the rest must be replaced."""
    injection.targets = injection.run.nodes
    await injection.wait_for_phase()
    workers = [worker for node in injection.targets for worker in select_workers(injection, node)]
    for worker in workers:
        with suppress(psutil.NoSuchProcess):
            worker.suspend()
    injection.random.shuffle(workers)
    resumed, stopped = workers[::2], workers[1::2]
    await asyncio.sleep(injection.random.uniform(0.2, 3))
    for worker in resumed:
        with suppress(psutil.NoSuchProcess):
            worker.resume()
    await injection.hold(requires_progress=True)

    async def describe_survivors() -> str | None:
        survivors = [worker for worker in stopped if worker.is_running()]
        return f"stopped workers remain: {survivors}" if survivors else None

    await wait_until_resolved(describe_survivors)
