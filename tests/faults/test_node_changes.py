"""Nodes are added and removed while sites upload, and while nodes and commands are killed."""

import asyncio
from contextlib import suppress

import pytest

from tests.faults import node_changes
from tests.faults.clients.progress import StallError, wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.local_run import LocalRun, run_scenario
from tests.faults.node_changes import (
    add_nodes,
    probe_removed_node,
    read_membership,
    register_node,
    remove_node,
    wait_until_complete,
)
from tests.faults.node_patches import HELD_PATH, HOLD_POINT_PATH
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, complete_round, upload_from_sites
from tests.faults.testbed.node import kill_nodes

pytestmark = pytest.mark.isolated


def check_scenario(scenario, tmp_path, node_count, **options):
    report = run_scenario(scenario, tmp_path, node_count, **options)
    assert not report.violations, str(report)


async def start_load(run: LocalRun):
    Workload(run.sender).start()
    await run.require_publication(2)


async def destroy_minority(run: LocalRun, nodes):
    """Erase the disks of `nodes`, and require that the others publish without them."""
    assert len(nodes) == run.fault_tolerance
    kill_nodes(nodes)
    for node in nodes:
        node.disk.erase()
    await run.require_publication(run.progress.open_round + 1)
    for node in nodes:
        node.start()
    await run.require_recovery()


def cut_power(nodes):
    kill_nodes(nodes)
    for node in nodes:
        node.disk.drop_unsynced_writes()
        node.start()


def test_one_node_grows_to_three_and_shrinks_to_another(tmp_path):
    async def scenario(run):
        await start_load(run)
        await add_nodes(run, 2)
        await destroy_minority(run, run.nodes[:1])
        for node in run.nodes[:2]:
            await remove_node(run, node)
            await probe_removed_node(run, node)
        cut_power(run.nodes)
        await run.require_recovery()

    check_scenario(scenario, tmp_path, 1)


@pytest.mark.parametrize("redundancy", ["coded", "replicated"])
def test_five_nodes_grow_to_nine_and_shrink_to_five(tmp_path, redundancy):
    async def scenario(run):
        await start_load(run)
        await add_nodes(run, 4)
        await destroy_minority(run, run.nodes[:4])
        leaving_nodes = run.nodes[1:5]
        kill_nodes(leaving_nodes[:2])
        await asyncio.gather(*(remove_node(run, node) for node in leaving_nodes))
        kill_nodes(leaving_nodes[2:])
        await wait_until_complete(run)
        await destroy_minority(run, run.nodes[:2])

    check_scenario(scenario, tmp_path, 5, settings={"storage.redundancy": redundancy})


def test_every_original_node_is_replaced(tmp_path):
    """Then the originals return, and a new node loses the disk that knew the later nodes."""

    async def scenario(run):
        await start_load(run)
        original_nodes = list(run.nodes)
        for node in original_nodes:
            await add_nodes(run)
            kill_nodes([node])
            await remove_node(run, node)
        kill_nodes(run.nodes)
        run.nodes[0].disk.erase()
        for node in [*original_nodes, *run.nodes]:
            node.start()
        for node in original_nodes:
            await probe_removed_node(run, node)
        await run.require_recovery()

    check_scenario(scenario, tmp_path, 3)


def test_two_disks_from_before_the_growth_return_together(tmp_path):
    """They are a quorum of the voters in their own logs."""

    async def scenario(run):
        await start_load(run)
        old_nodes = run.nodes[:2]
        for node in old_nodes:
            with node.pause():
                node.disk.save_backup()
        await add_nodes(run, 2)
        for stopped_nodes in (old_nodes, run.nodes):
            kill_nodes(stopped_nodes)
            for node in old_nodes:
                node.disk.restore_backup()
            for node in stopped_nodes:
                node.start()
            await run.require_recovery()

    check_scenario(scenario, tmp_path, 3)


@pytest.mark.parametrize("victims", ["all", "coordinator"])
@pytest.mark.parametrize("hold_point", ["before", "after"])
@pytest.mark.parametrize("node_count", [1, 2, 3])
def test_power_loss_around_the_change_of_a_voter(tmp_path, node_count, hold_point, victims):
    """The node that asks etcd to promote or remove a voter always fails too."""

    async def interrupt_change(run):
        async def get_problem():
            return None if HELD_PATH.exists() and HELD_PATH.read_text() else "no request is held"

        await wait_until_resolved(get_problem)
        indices = {run.nodes[0].index, int(HELD_PATH.read_text())}
        HOLD_POINT_PATH.unlink()
        HELD_PATH.unlink()
        cut_power([node for node in run.nodes if victims == "all" or node.index in indices])

    async def scenario(run):
        await start_load(run)
        HOLD_POINT_PATH.write_text(hold_point)
        await asyncio.gather(add_nodes(run), interrupt_change(run))
        await run.require_recovery()
        HOLD_POINT_PATH.write_text(hold_point)
        await asyncio.gather(remove_node(run, run.nodes[0]), interrupt_change(run))
        await wait_until_complete(run)
        await run.require_recovery()

    check_scenario(scenario, tmp_path, node_count, patch_name="hold_voter_changes")


@pytest.mark.parametrize("node_count", [2, 4])
def test_leader_forgets_a_removal_that_the_removed_member_has_applied(tmp_path, node_count):
    """The leader then counts on the vote of a member that exits as soon as it starts."""

    async def interrupt_removal(run):
        leaving_node, *other_nodes = run.nodes

        async def get_problem():
            has_failed = not all(node.is_running for node in other_nodes)
            return None if has_failed else "no node has exited"

        await wait_until_resolved(get_problem)
        kill_nodes([node for node in other_nodes if node.is_running])

        async def get_member_problem():
            return "its member still runs" if leaving_node.find_processes("etcd") else None

        with suppress(StallError):
            await wait_until_resolved(get_member_problem, timeout=5)
        for node in other_nodes:
            node.disk.drop_unsynced_writes()
            node.patch_name = None
            node.start()

    async def scenario(run):
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        await run.sender.cancel_tasks()
        await asyncio.gather(remove_node(run, run.nodes[0]), interrupt_removal(run))
        Workload(run.sender).start_readers()
        await complete_round(run, 2)

    options = {"settings": MANUAL_ROUND_SETTINGS, "patch_name": "exit_after_voter_removal"}
    check_scenario(scenario, tmp_path, node_count, **options)


def test_node_that_dies_while_it_joins_can_be_removed(tmp_path):
    async def scenario(run):
        await start_load(run)
        for hold_point in ("before", "after"):
            HOLD_POINT_PATH.write_text(hold_point)
            (node := await register_node(run)).start()

            async def get_problem():
                return None if HELD_PATH.exists() else "no request is held"

            await wait_until_resolved(get_problem)
            # Another node removes the dead learner at once, and that request must not be held.
            HOLD_POINT_PATH.unlink()
            kill_nodes([node])
            HELD_PATH.unlink()
            await remove_node(run, node)
            node.start()
            await probe_removed_node(run, node)
        await wait_until_complete(run)
        await run.require_recovery()

    check_scenario(scenario, tmp_path, 3, patch_name="hold_voter_changes")


def test_removal_waits_for_the_open_round_and_outlives_its_command(tmp_path):
    async def scenario(run):
        await complete_round(run, 1)
        await upload_from_sites(run, 2, run.deployment.site_names[:5])
        node = run.nodes[0]
        command = await node_changes.start_command(run, "node", "remove", node.index)

        async def get_problem():
            report = await read_membership(run)
            is_waiting = report and any("Round 2" in step for step in report["pending_steps"])
            return None if is_waiting else f"the removal does not wait for round 2: {report}"

        await wait_until_resolved(get_problem)
        with suppress(ProcessLookupError):
            command.kill()
        await command.wait()
        cut_power(run.nodes)
        await wait_until_resolved(get_problem)
        kill_nodes([node])
        await upload_from_sites(run, 2, run.deployment.site_names[5:])
        await remove_node(run, node)
        await run.require_publication(2)
        await complete_round(run, 3)

    async def run_with_readers(run):
        Workload(run.sender).start_readers()
        await scenario(run)

    check_scenario(run_with_readers, tmp_path, 3, settings=MANUAL_ROUND_SETTINGS)
