"""A cluster that release 0.1.0 created and used continues on the current code."""

import asyncio
import json
import subprocess
import sysconfig

import pytest

from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.workload import Workload
from tests.faults.local_run import run_scenario
from tests.faults.scripted_rounds import (
    MANUAL_ROUND_SETTINGS,
    complete_round,
    upload_from_sites,
)
from tests.faults.testbed.commands import run_command
from tests.faults.testbed.isolation import REPOSITORY_DIRECTORY
from tests.faults.testbed.node import kill_nodes

pytestmark = pytest.mark.isolated

RELEASE_COMMIT = "4a77f7b"
ARCHIVE_COMMAND = ["git", "-C", REPOSITORY_DIRECTORY, "archive", RELEASE_COMMIT, "src"]
# Releases may calibrate differently. Without calibration the checker can recompute every version.
SETTINGS = {"aggregation.enable_calibration": "false"}


@pytest.fixture(autouse=True)
def release_directory(tmp_path):
    """Return the release's source directory, with its C modules built."""
    archive = subprocess.run(ARCHIVE_COMMAND, capture_output=True)
    if archive.returncode != 0:
        pytest.skip(f"the repository's history lacks commit {RELEASE_COMMIT}")
    subprocess.run(["tar", "--extract", "--directory", tmp_path], input=archive.stdout, check=True)
    for source_path in (tmp_path / "src").glob("petrel/*/*.c"):
        run_command(
            *("cc", "-O3", "-shared", "-fPIC", "-DPY_SSIZE_T_CLEAN"),
            *("-I", sysconfig.get_path("include"), "-o", source_path.with_suffix(".so")),
            source_path,
        )
    return tmp_path / "src"


def start_current_code(node, release_directory):
    assert node.environment.pop("PYTHONPATH") == str(release_directory)
    node.patch_name = None
    node.start()


def assert_runs_release(node, release_directory):
    paths = [mapping.path for mapping in node.list_processes()[0].memory_maps()]
    assert any(path.startswith(str(release_directory)) for path in paths)


@pytest.mark.parametrize("redundancy", ["coded", "replicated"])
def test_rounds_in_every_state_survive_an_upgrade(
    tmp_path, monkeypatch, release_directory, redundancy
):
    """Rounds 1 and 2 are published, 3 has statistics, 4 is only closed, and 5 is open."""

    async def upgrade_all_nodes(run):
        Workload(run.sender).start_readers()
        site_names = run.deployment.site_names
        for round_number in (1, 2):
            await complete_round(run, round_number)
        for round_number, count in [(3, 10), (4, 10), (5, 6)]:
            await upload_from_sites(run, round_number, site_names[:count])
        upload = run.sender.create_upload(site_names[6])
        original = await run.sender.send_upload(5, upload)
        assert run.progress.latest_version == 2
        for node in run.nodes:
            assert_runs_release(node, release_directory)
        kill_nodes(run.nodes)
        # The fragments of the first node must be decoded from the release's parity.
        run.nodes[0].disk.erase()
        for node in run.nodes:
            start_current_code(node, release_directory)
        await run.require_publication(4)
        await upload_from_sites(run, 5, site_names[7:])
        retry = await run.sender.send_upload(6, upload)
        assert json.loads(retry.response)["signature"] == json.loads(original.response)["signature"]
        await complete_round(run, 6)
        await wait_until_ready(run.sender)

    monkeypatch.setenv("PYTHONPATH", str(release_directory))
    settings = SETTINGS | MANUAL_ROUND_SETTINGS | {"storage.redundancy": redundancy}
    report = run_scenario(
        upgrade_all_nodes, tmp_path, 5, settings, patch_name="stall_third_publication"
    )
    assert not report.violations, str(report)
    assert report.counts["receipts"] == 60


@pytest.mark.parametrize("node_indices", [(0, 1, 2, 3, 4), (4, 3, 2, 1, 0)], ids=str)
def test_rolling_upgrade_under_load(tmp_path, monkeypatch, release_directory, node_indices):
    """Node 0 coordinates, so each release coordinates the other one's workers."""

    async def upgrade_each_node(run):
        Workload(run.sender).start()
        await run.require_publication(2)
        for node in (run.nodes[index] for index in node_indices):
            assert_runs_release(node, release_directory)
            node.process.terminate()
            await asyncio.to_thread(node.process.wait)
            start_current_code(node, release_directory)
            await run.require_recovery()
            await run.require_publication(run.progress.open_round + 2)

    monkeypatch.setenv("PYTHONPATH", str(release_directory))
    report = run_scenario(upgrade_each_node, tmp_path, 5, SETTINGS)
    assert not report.violations, str(report)
