"""Scripted losses of disks that hold saved uploads and committed receipts."""

import asyncio
from functools import partial
from operator import attrgetter

import pytest

from petrel.storage.fragment_store import FragmentStore
from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.injectors.disks import require_repair
from tests.faults.local_run import run_scenario
from tests.faults.predictions import get_plaintext_markers
from tests.faults.scripted_rounds import (
    MANUAL_ROUND_SETTINGS,
    close_round,
    complete_round,
    upload_from_sites,
)
from tests.faults.testbed.node import kill_nodes
from tests.storage.fragments import list_attempts

pytestmark = pytest.mark.isolated


@pytest.mark.parametrize(
    ("redundancy", "subsets"),
    [
        ("coded", [(0, 1, 2, 3), (5, 6, 7, 8), (0, 2, 4, 6), (1, 4, 5, 8)]),
        ("replicated", [(0, 1, 2, 3), (4, 5, 6, 7), (0, 3, 7, 8), (1, 2, 5, 6)]),
    ],
)
def test_four_of_nine_nodes_destroyed_after_last_receipt(tmp_path, redundancy, subsets):
    """The checker compares each teacher with one that is computed without the fault."""

    async def destroy_subsets(run):
        Workload(run.sender).start_readers()
        for round_number, subset in enumerate(subsets, start=1):
            nodes = [run.nodes[index] for index in subset]
            # With a site absent the round stays open, so no aggregation precedes the loss.
            is_closed_by_command = round_number % 2 == 1
            async with require_repair(run):
                site_names = run.deployment.site_names[int(is_closed_by_command) :]
                await upload_from_sites(run, round_number, site_names)
                kill_nodes(nodes)
                for node in nodes:
                    node.disk.erase()
                if is_closed_by_command:
                    await close_round(run, round_number)
                await run.require_publication(round_number)
                for node in nodes:
                    node.start()

    settings = MANUAL_ROUND_SETTINGS | {"storage.redundancy": redundancy}
    report = run_scenario(destroy_subsets, tmp_path, 9, settings)
    assert not report.violations, str(report)
    assert report.counts["receipts"] == 38


def test_saved_uploads_survive_successive_minorities(tmp_path):
    """Fragments are repaired while the round is open, so every original disk may be lost."""

    async def destroy_every_disk(run):
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        await upload_from_sites(run, 2, run.deployment.site_names[1:])
        for nodes in (run.nodes[:2], run.nodes[2:4], run.nodes[4:]):
            async with require_repair(run):
                kill_nodes(nodes)
                for node in nodes:
                    node.disk.erase()
                    node.start()
        await close_round(run, 2)
        await run.require_publication(2)

    settings = MANUAL_ROUND_SETTINGS | {"storage.redundancy": "coded"}
    report = run_scenario(destroy_every_disk, tmp_path, 5, settings)
    assert not report.violations, str(report)


def test_versions_that_are_kept_as_patches_survive_the_loss_of_every_disk_in_turn(tmp_path):
    """The final reads download each file of each version from every node."""

    async def destroy_every_disk(run):
        Workload(run.sender).start_readers()
        for round_number, node in enumerate([*run.nodes, *run.nodes[:2]], start=1):
            await complete_round(run, round_number)
            kill_nodes([node])
            node.disk.erase()
            async with require_repair(run):
                node.start()

        async def get_problem():
            names = {path.name for node in run.nodes for path in node.disk.list_files("blobs")}
            # The first and the latest version stay whole.
            whole_names = [name for name in names if name.startswith("codes-")]
            return None if len(whole_names) == 2 else f"the nodes keep {whole_names}"

        await wait_until_resolved(get_problem)

    settings = MANUAL_ROUND_SETTINGS | {"storage.kept_state_count": 1}
    report = run_scenario(destroy_every_disk, tmp_path, 3, settings)
    assert not report.violations, str(report)


@pytest.mark.parametrize("disk_state", ["empty", "old"])
def test_lagging_node_and_lost_disk_erase_no_receipt(tmp_path, disk_state):
    """Two nodes that lack 19 receipts are a majority while the third, which has them, is down."""

    async def restart_without_receipts(run):
        intact, damaged, lagging = run.nodes
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        with damaged.pause():
            damaged.disk.save_backup()
        kill_nodes([lagging])
        await complete_round(run, 2)
        await upload_from_sites(run, 3, run.deployment.site_names[1:])
        kill_nodes([intact, damaged])
        damaged.disk.erase() if disk_state == "empty" else damaged.disk.restore_backup()
        lagging.start()
        damaged.start()
        # Longer than the grace period of a recovery; the readers record any answer.
        await asyncio.sleep(45)
        intact.start()
        await wait_until_ready(run.sender)
        await close_round(run, 3)
        await run.require_publication(3)

    report = run_scenario(restart_without_receipts, tmp_path, 3, MANUAL_ROUND_SETTINGS)
    assert not report.violations, str(report)
    assert report.counts["receipts"] == 29


def test_round_with_a_lost_upload_waits_until_it_is_abandoned(tmp_path):
    """All copies of one upload are lost, which is more than P1 covers."""

    async def lose_one_upload(run):
        Workload(run.sender).start_readers()
        await upload_from_sites(run, 1, ["site-1"])
        stores = [FragmentStore(node.disk.data_directory / "fragments") for node in run.nodes]
        lost_names = {name for store in stores for name in list_attempts(store)}
        await upload_from_sites(run, 1, run.deployment.site_names[2:])
        kill_nodes(run.nodes)
        for node, store in zip(run.nodes, stores, strict=True):
            for name in lost_names & list_attempts(store):
                store.delete_attempts(name.round_key, [name.attempt_id])
            node.start()
        await close_round(run, 1)
        await upload_from_sites(run, 2, run.deployment.site_names)
        await asyncio.sleep(5)
        assert run.progress.latest_version == 0
        await run.sender.send_hedged(
            partial(run.recorder.abandon_round, round_number=1), attrgetter("is_successful")
        )
        await run.require_publication(2)
        assert run.progress.latest_version == 1
        operation = await run.sender.send_hedged(
            partial(run.recorder.read_receipt, "site-1", round_number=1), attrgetter("has_receipt")
        )
        assert operation.round_state == "abandoned"

    report = run_scenario(lose_one_upload, tmp_path, 3, MANUAL_ROUND_SETTINGS)
    assert not report.violations, str(report)


def test_stolen_disks_hold_no_plaintext(tmp_path):
    async def scan_disks(run):
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        await upload_from_sites(run, 2, run.deployment.site_names[1:])
        for node in run.nodes:
            with node.pause():
                assert node.disk.list_files("fragments")
                for path in [*node.disk.list_files(), node.log_path]:
                    content = path.read_bytes()
                    assert not any(marker in content for marker in get_plaintext_markers()), path

    report = run_scenario(scan_disks, tmp_path, 3, MANUAL_ROUND_SETTINGS)
    assert not report.violations, str(report)
