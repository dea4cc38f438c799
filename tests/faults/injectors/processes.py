"""Faults of processes and clocks."""

import asyncio
from contextlib import ExitStack, suppress

import psutil

from tests.faults.injectors.context import Injection, get_coordinator
from tests.faults.testbed.node import kill_nodes

CLOCK_OFFSETS_SECONDS = [-86400, -3600, -20, 20, 3600, 30 * 86400]


async def restart_nodes(injection: Injection, modify_disk=None):
    """Kill the targets, apply `modify_disk(disk)` to each, and start them at once or later."""
    kill_nodes(injection.targets)
    for node in injection.targets if modify_disk else []:
        modify_disk(node.disk)
    is_minority = len(injection.targets) <= injection.run.fault_tolerance
    await injection.hold(requires_progress=is_minority and injection.random.random() < 0.7)
    for node in injection.targets:
        node.start()


async def kill_minority(injection: Injection):
    await injection.wait_for_phase()
    await restart_nodes(injection)


async def kill_etcd_members(injection: Injection):
    await injection.wait_for_phase()
    for node in injection.targets:
        for process in node.find_processes("etcd"):
            with suppress(psutil.NoSuchProcess):
                process.kill()
    await injection.hold(requires_progress=True)


async def pause_minority(injection: Injection):
    await injection.wait_for_phase()
    with ExitStack() as stack:
        for node in injection.targets:
            stack.enter_context(node.pause())
        await injection.hold(requires_progress=True)


async def duplicate_coordinator(injection: Injection):
    """Pause the coordinator but not its etcd member, and resume it while its successor works."""
    injection.targets = [get_coordinator(injection.run)]
    await injection.wait_for_phase()
    with injection.targets[0].pause(includes_etcd=False):
        await injection.hold(requires_progress=True)
        await injection.wait_for_phase()


async def shift_clocks(injection: Injection):
    """Move the wall clocks of any number of nodes, twice, and then back."""
    nodes = injection.run.nodes
    injection.targets = injection.random.choice([injection.targets, nodes])
    await injection.wait_for_phase()

    def set_random_offsets():
        for node in injection.targets:
            node.set_clock_offset(injection.random.choice(CLOCK_OFFSETS_SECONDS))

    set_random_offsets()
    second_jump = asyncio.get_running_loop().call_later(1, set_random_offsets)
    try:
        await injection.hold(requires_progress=False)
    finally:
        second_jump.cancel()
        for node in injection.targets:
            node.set_clock_offset(0)
