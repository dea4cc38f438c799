"""Real nodes whose disks are full."""

import asyncio
import os
import subprocess
import sys
from contextlib import ExitStack
from functools import partial

import pytest

from tests.admin.operator_support import wait_until
from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.deployment import initialize_cluster
from tests.faults.local_run import BASE_PORT, run_scenario
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, complete_round
from tests.faults.testbed.isolation import mount_runtime_directory
from tests.faults.testbed.network import create_network, get_host
from tests.faults.testbed.node import Node, compile_clock_library, kill_nodes

FREE_BYTES = 300 * 2**20
"""Below the reserve of the testbed's disks, and enough for etcd."""


@pytest.mark.isolated
def test_status_fails_and_names_the_disks(tmp_path):
    mount_runtime_directory()
    create_network(3)
    directory, library_path = tmp_path / "cluster", compile_clock_library()
    initialize_cluster(directory, list(map(get_host, range(3))), BASE_PORT, {}, sys.executable)
    nodes = [Node(directory / f"node-{i}", tmp_path / f"{i}.log", library_path) for i in range(3)]

    def run_status(*options):
        command = ["status", "--credentials", directory / "admin.toml", *options]
        result = subprocess.run([sys.executable, "-m", "petrel", *command], capture_output=True)
        return result.stderr.decode() if result.returncode else ""

    for node in nodes:
        node.start()
    assert run_status("--wait=300") == ""

    with ExitStack() as stack:
        for node in nodes:
            stack.enter_context(node.disk.allocate_free_space())
            filler_path = node.disk.data_directory.with_name("filler")
            os.truncate(filler_path, filler_path.stat().st_size - FREE_BYTES)
        wait_until(lambda: "Critical: The disk is full on nodes 0, 1, 2" in run_status())
        assert f"on the disk of {nodes[0].disk.data_directory}" in run_status()
    wait_until(lambda: run_status() == "")

    # Without any free block, etcd stops, and no node can read the cluster's status.
    kill_nodes(nodes)
    with ExitStack() as stack:
        for node in nodes:
            stack.enter_context(node.disk.allocate_free_space())
            node.start()
        wait_until(lambda: "disk is full" in run_status())
    assert run_status("--wait=300") == ""


@pytest.mark.isolated
def test_restart_of_all_nodes_recovers_without_the_full_one(tmp_path):
    async def get_start_problem(run):
        operation = await run.recorder.read_as_operator(0, "/readyz")
        return None if "no quorum" in operation.response else str(operation)

    async def run_steps(run):
        Workload(run.sender).start_readers()
        await complete_round(run, 1)
        await asyncio.sleep(10)  # The logs of an idle cluster are equal.
        kill_nodes(run.nodes)
        run.nodes[0].start()
        # A node's start deletes temporary files, which would free some blocks.
        await wait_until_resolved(partial(get_start_problem, run))
        with run.nodes[0].disk.allocate_free_space():
            for node in run.nodes[1:]:
                node.start()
            await wait_until_ready(run.sender, [1, 2])
        await complete_round(run, 2)

    report = run_scenario(run_steps, tmp_path, 3, MANUAL_ROUND_SETTINGS)
    assert not report.violations, str(report)
