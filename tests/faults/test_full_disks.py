"""Real nodes whose disks are full."""

import asyncio
import os
import shutil
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack
from functools import partial
from itertools import product

import pytest

from petrel import Client
from petrel.client.errors import NotSavedError
from petrel.simulation.local_cluster import LocalCluster
from tests.admin import operator_support
from tests.admin.operator_support import SMALL_NETWORK_SETTINGS, create_predictions, wait_until
from tests.expected_failures import expect_failure, require_setup
from tests.faults.clients.final_reads import wait_until_ready
from tests.faults.clients.progress import wait_until_resolved
from tests.faults.clients.workload import Workload
from tests.faults.deployment import initialize_cluster
from tests.faults.local_run import BASE_PORT, run_scenario
from tests.faults.patched_cluster import patch_nodes
from tests.faults.scripted_rounds import MANUAL_ROUND_SETTINGS, complete_round
from tests.faults.testbed.commands import run_command
from tests.faults.testbed.isolation import mount_runtime_directory
from tests.faults.testbed.network import create_network, get_host
from tests.faults.testbed.node import Node, compile_clock_library, kill_nodes
from tests.metadata.test_reserved_space import mount_volume
from tests.server.byte_workers import set_core_count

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


@pytest.mark.isolated
def test_rounds_publish_after_the_uploads_of_two_tasks_fill_all_disks(tmp_path, monkeypatch):
    mount_runtime_directory()
    run_command("ip", "link", "set", "lo", "up")
    shape, tasks = (100_000, 40), ["default", "second"]
    settings = SMALL_NETWORK_SETTINGS | {"round.min_uploads": 4}
    cluster = LocalCluster(tmp_path / "cluster", 3, *shape, settings)
    set_core_count(cluster, 1)
    patch_nodes(monkeypatch, cluster, "reduce_disk_reserve", range(3))
    directories = list(map(cluster.get_data_directory, range(3)))
    for directory in directories:
        directory.mkdir(exist_ok=True)
        run_command("mount", "-t", "tmpfs", "tmpfs", directory)
    predictions, receipts = create_predictions(shape, 0), []

    def try_upload(site, task):
        with Client(site, state_directory=tmp_path / "state", task=task, retry_seconds=2) as client:
            try:
                return client.upload_predictions(predictions, should_validate=False)
            except NotSavedError as error:
                assert "insufficient_storage" in str(error)

    with cluster, ExitStack() as stack:
        sites = cluster.add_sites([f"site-{index}" for index in range(30)])
        options = [f"--set={name}={value}" for name, value in settings.items()]
        options += [f"--images={shape[0]}", f"--findings={shape[1]}"]
        run_petrel = partial(operator_support.run_command, cluster.admin_credentials_path, "task")
        run_petrel("add", tasks[1], *options)
        run_petrel("enrol", tasks[1], *(site.name for site in sites))
        for directory in directories:
            size = shutil.disk_usage(directory).used + 72 * 2**20
            run_command("mount", "-o", f"remount,size={size}", directory)
        for site, task in product(sites, tasks):
            if (receipt := try_upload(site, task)) is None:
                break
            receipts.append(receipt)
        assert receipt is None
        for task in tasks:
            operator = stack.enter_context(cluster.operator.connect_to_task(task))
            operator.close_round(1)
            wait_until(lambda operator=operator: operator.get_round(1).teacher_version, 60)
            assert operator.get_round(1).upload_count == sum(r.task == task for r in receipts)
        for task in tasks:
            assert wait_until(partial(try_upload, sites[-1], task)).round == 2


@pytest.mark.slow
@expect_failure("each task's uploads take the space that the other needs for round.min_uploads")
def test_disk_with_space_for_one_round_admits_the_minimum_of_one_of_two_tasks(tmp_path):
    """Beside its reserves, the disk has space for 29 uploads of 2 MB."""
    shape, tasks, min_uploads = (100_000, 40), ["default", "second"], 24
    settings = SMALL_NETWORK_SETTINGS | {"round.min_uploads": min_uploads}
    cluster = LocalCluster(tmp_path / "cluster", 1, *shape, settings)
    set_core_count(cluster, 1)
    directory, predictions = cluster.get_data_directory(0), create_predictions(shape, 0)
    receipt_counts, refused_tasks = Counter(), set()

    def try_upload(site, task):
        with Client(site, state_directory=tmp_path / "state", task=task, retry_seconds=2) as client:
            try:
                client.upload_predictions(predictions, should_validate=False)
                receipt_counts[task] += 1
            except NotSavedError as error:
                assert "insufficient_storage" in str(error)
                refused_tasks.add(task)

    with require_setup(), mount_volume(directory, "1g"), cluster:
        sites = cluster.add_sites([f"site-{index}" for index in range(min_uploads + 1)])
        options = [f"--set={name}={value}" for name, value in settings.items()]
        options += [f"--images={shape[0]}", f"--findings={shape[1]}"]
        run_petrel = partial(operator_support.run_command, cluster.admin_credentials_path, "task")
        run_petrel("add", tasks[1], *options)
        run_petrel("enrol", tasks[1], *(site.name for site in sites))
        size = shutil.disk_usage(directory).used + 120 * 2**20
        run_command("mount", "-o", f"remount,size={size}", directory)
        for site, task in product(sites[:min_uploads], tasks):
            if task not in refused_tasks:
                try_upload(site, task)
        assert receipt_counts.total() >= min_uploads

    assert max(receipt_counts.values()) >= min_uploads
