"""Faults that overlap, and so may remove the quorum or interrupt a recovery."""

import asyncio

from tests.faults.injectors.context import Injection
from tests.faults.injectors.disks import require_repair
from tests.faults.injectors.partitions import isolate_nodes
from tests.faults.injectors.processes import restart_nodes
from tests.faults.testbed.node import kill_nodes


async def erase_disks_in_power_cut(injection: Injection):
    """Cut the power of all nodes; a minority returns with empty disks."""
    erased_disks = [node.disk for node in injection.targets]
    injection.targets = injection.run.nodes
    async with require_repair(injection.run):
        await injection.wait_for_phase()
        await restart_nodes(
            injection,
            lambda disk: disk.erase() if disk in erased_disks else disk.drop_unsynced_writes(),
        )


async def kill_during_partition(injection: Injection):
    """Isolate a minority, and restart a node of the majority before the partition heals."""
    await injection.wait_for_phase()
    with isolate_nodes(injection.targets, injection.other_nodes):
        await injection.hold(requires_progress=False, is_isolated=True)
        node = injection.random.choice(injection.other_nodes)
        kill_nodes([node])
        node.disk.drop_unsynced_writes()
        node.start()
        await injection.hold(requires_progress=False, is_isolated=True)


async def kill_during_replacement(injection: Injection):
    """Erase a minority, and kill it again twice while it rejoins."""
    async with require_repair(injection.run):
        await injection.wait_for_phase()
        await restart_nodes(injection, lambda disk: disk.erase())
        for _ in range(2):
            await asyncio.sleep(injection.random.uniform(0.5, 3))
            kill_nodes(injection.targets)
            for node in injection.targets:
                node.disk.drop_unsynced_writes()
                node.start()
