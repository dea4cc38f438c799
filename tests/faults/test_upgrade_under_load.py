"""Clusters of earlier releases are upgraded under load, and the checker tests the whole history."""

import asyncio
import sys
from datetime import UTC, datetime
from functools import partial

import pytest

from petrel.aggregation import ALGORITHM_VERSION
from tests.faults.checker.evidence import Evidence
from tests.faults.clients.workload import Workload
from tests.faults.local_run import run_scenario
from tests.faults.predictions import BODY_FORMATS
from tests.faults.release_oracle import recompute_after_release_0_1, recompute_after_release_0_2
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, complete_round, upload_from_sites
from tests.faults.testbed.node import EXIT_TIMEOUT_SECONDS, kill_nodes
from tests.release import RELEASE_0_2, build_publication_stall, install_release

pytestmark = pytest.mark.isolated

RELEASE_BODY_FORMATS = ["codes", "float16", "float32"]


def start_current_code(node):
    node.python = sys.executable
    node.start()


def list_algorithm_versions(run):
    manifests = Evidence(run.history, run.deployment).manifests.values()
    return {manifest.algorithm_version for manifest in manifests}


async def cut_power_during_uploads(run):
    Workload(run.sender).start()
    await run.require_publication(2)
    number = run.progress.open_round + 1
    await run.progress.wait_until(
        lambda: len(run.progress.saved_sites[number]) >= 4, f"4 receipts in round {number}"
    )
    kill_nodes(run.nodes)
    for node in run.nodes:
        node.disk.drop_unsynced_writes()


def run_upgrade(upgrade_nodes, tmp_path, settings, startup_code=""):
    """Await `upgrade_nodes(run)` on five nodes of release 0.1.0, and publish more rounds."""
    release_python = install_release(tmp_path, startup_code)

    async def upgrade_and_continue(run):
        run.sender.body_formats = RELEASE_BODY_FORMATS
        await upgrade_nodes(run)
        last_seen_round = max(run.progress.open_round, *run.progress.saved_sites)
        run.oracle = partial(recompute_after_release_0_1, release_python, last_seen_round)
        await run.require_recovery()
        # The release may have opened one more round, which takes no 4-bit votes either.
        await run.require_publication(last_seen_round + 1)
        run.sender.body_formats = BODY_FORMATS
        await run.require_publication(run.progress.open_round + 2)
        assert list_algorithm_versions(run) == {2, ALGORITHM_VERSION}

    report = run_scenario(upgrade_and_continue, tmp_path, 5, settings, python=release_python)
    assert not report.violations, str(report)


@pytest.mark.parametrize("redundancy", ["coded", "replicated"])
def test_rounds_in_every_state_survive_an_upgrade(tmp_path, redundancy):
    """Rounds 1 and 2 are published, 3 has statistics, 4 is only closed, and 5 is open."""

    async def upgrade_all_nodes(run):
        Workload(run.sender).start_readers()
        site_names = run.deployment.site_names
        for round_number in (1, 2):
            await complete_round(run, round_number)
        for round_number, site_count in [(3, 10), (4, 10), (5, 6)]:
            await upload_from_sites(run, round_number, site_names[:site_count])
        upload = run.sender.create_upload(site_names[6])
        await run.sender.send_upload(5, upload)
        assert run.progress.latest_version == 2
        kill_nodes(run.nodes)
        # The first node's fragments must be decoded from the release's parity.
        run.nodes[0].disk.erase()
        for node in run.nodes[1:]:
            node.disk.drop_unsynced_writes()
        for node in run.nodes:
            start_current_code(node)
        run.sender.start_task(run.sender.send_upload(6, upload))
        # A round needs every site, so none may wait for the end of its window.
        Workload(run.sender, hostile_behaviours=[], spread_seconds=0).start_sites(site_names)

    settings = MANUAL_ROUND_SETTINGS | {"storage.redundancy": redundancy}
    run_upgrade(upgrade_all_nodes, tmp_path, settings, build_publication_stall(3))


def test_upgrade_after_a_power_cut_under_load(tmp_path):
    async def upgrade_all_nodes(run):
        await cut_power_during_uploads(run)
        for node in run.nodes:
            start_current_code(node)

    run_upgrade(upgrade_all_nodes, tmp_path, {"storage.redundancy": "coded"})


def test_upgrade_of_release_0_2_after_a_power_cut_and_a_lost_disk_under_load(tmp_path):
    release_python = install_release(tmp_path, commit=RELEASE_0_2)

    async def upgrade_all_nodes(run):
        run.sender.body_formats = RELEASE_BODY_FORMATS
        await cut_power_during_uploads(run)
        run.oracle = partial(recompute_after_release_0_2, release_python, datetime.now(UTC))
        run.nodes[0].disk.erase()
        for node in run.nodes:
            start_current_code(node)
        run.sender.body_formats = BODY_FORMATS
        await run.require_recovery()
        await run.require_publication(run.progress.open_round + 2)
        assert list_algorithm_versions(run) == {3, ALGORITHM_VERSION}

    settings = {"storage.redundancy": "coded"}
    report = run_scenario(upgrade_all_nodes, tmp_path, 5, settings, python=release_python)
    assert not report.violations, str(report)


@pytest.mark.parametrize(
    ("redundancy", "node_indices"), [("coded", range(5)), ("replicated", range(4, -1, -1))]
)
def test_upgrade_node_by_node_under_load(tmp_path, redundancy, node_indices):
    async def upgrade_each_node(run):
        Workload(run.sender).start()
        await run.require_publication(2)
        for count, node in enumerate((run.nodes[index] for index in node_indices), start=1):
            node.process.terminate()
            await asyncio.to_thread(node.process.wait, EXIT_TIMEOUT_SECONDS)
            start_current_code(node)
            if count <= run.fault_tolerance:
                await run.require_publication(run.progress.open_round + 1)

    run_upgrade(upgrade_each_node, tmp_path, {"storage.redundancy": redundancy})
