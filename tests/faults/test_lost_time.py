"""Time that the cluster costs a site is given back, and a faulty node holds up no other."""

import itertools
import json
import resource
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import psutil
import pytest
from msgspec.structs import replace

from petrel.client.errors import ProblemError
from petrel.client.network.transport import Transport
from petrel.metadata.rounds.schedule import is_deadline_final
from petrel.provisioning.node_addresses import plan_addresses
from petrel.rpc.methods import Empty
from petrel.rpc.node_list import create_node_list
from petrel.server.methods.nodes import ScheduleReport
from petrel.server.scheduling.monitor import ScheduleMonitor
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import (
    SMALL_NETWORK_SETTINGS,
    create_predictions,
    scrape_metrics,
    wait_until,
)
from tests.admin.small_network import SHAPE, SmallNetwork, start_small_network
from tests.faults.test_round_deadlines import encode_body
from tests.faults.testbed.tracer import tamper_with_syncs
from tests.metadata.test_schedule import create_round

pytestmark = pytest.mark.slow

MIN_UPLOADS = 3
OUTAGE_SECONDS = 4
ABORT_SECONDS = 4
"""A gateway normally aborts a failed attempt within this time."""


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    settings = {"round.min_uploads": MIN_UPLOADS}
    with start_small_network(tmp_path_factory.mktemp("lost-time"), 3, settings) as network:
        yield network


def begin_round(network, window_seconds):
    network.cluster.wait_until_ready()
    network.operator.set_settings({"round.window_seconds": window_seconds})
    network.operator.abandon_round(network.operator.get_current_round().round)
    return network.operator.get_current_round()


def find_processes(network, node_indices, name):
    nodes = [psutil.Process(network.cluster.get_process_id(index)) for index in node_indices]
    children = [child for node in nodes for child in node.children(recursive=True)]
    processes = [child for child in children if child.name() == name]
    assert processes
    return processes


def send_upload(network, site_index, node_index, number, is_complete=True):
    """Send one request to one node: a whole upload, or only the start of a resumable one."""
    body, site = encode_body(create_predictions(SHAPE, site_index)), network.credentials[site_index]
    url = network.cluster.addresses[node_index].endpoint
    with Transport(replace(site, endpoints=[url]), retry_seconds=60) as transport:
        proxy_set_id = json.loads(transport.send_request("GET", "/v1/proxy-set").body)["id"]
        headers = {"Idempotency-Key": str(number), "Petrel-Proxy-Set": proxy_set_id}
        [endpoint] = [endpoint for endpoint in transport.endpoints if endpoint.url == url]
        path = f"/v1/rounds/{number}/upload"
        if is_complete:
            return transport.send_once(endpoint, "PUT", path, headers=headers, body=body)
        headers["Upload-Length"] = str(len(body))
        return transport.send_once(endpoint, "POST", f"{path}s", headers=headers)


def try_upload(network, site_index, number):
    with suppress(ProblemError):
        return send_upload(network, site_index, 0, number)


def wait_for_extension(network, deadline, min_seconds):
    expected = deadline + timedelta(seconds=min_seconds)
    wait_until(lambda: network.operator.get_current_round().deadline >= expected, timeout=30)


def list_fault_details(network):
    problems = network.operator.get_status().problems
    return [detail for each in problems if each.key == "node_fault" for detail in each.details]


def test_each_short_pause_of_the_etcd_quorum_moves_the_deadline(network):
    begin_round(network, 600)
    for _ in range(2):
        time.sleep(3)  # Service between the outages keeps them separate.
        deadline = network.operator.get_current_round().deadline
        with ExitStack() as stack:
            for process in find_processes(network, (1, 2), "etcd"):
                process.suspend()
                stack.callback(process.resume)
            time.sleep(OUTAGE_SECONDS)
        wait_for_extension(network, deadline, OUTAGE_SECONDS / 2)


def test_stalled_disks_of_the_etcd_quorum_move_the_deadline(network):
    deadline = begin_round(network, 600).deadline
    process_ids = [process.pid for process in find_processes(network, (1, 2), "etcd")]
    with ThreadPoolExecutor(1) as executor:
        with tamper_with_syncs(process_ids, f"delay_enter={2 * OUTAGE_SECONDS}s"):
            upload = executor.submit(network.upload_round, [0])
            time.sleep(2 * OUTAGE_SECONDS)
        upload.result()
    wait_for_extension(network, deadline, OUTAGE_SECONDS / 2)


@pytest.mark.parametrize("fault", ["worker", "restart"])
def test_close_waits_for_the_retry_of_a_lost_attempt(network, fault):
    cluster, operator, number = network.cluster, network.operator, begin_round(network, 25).round
    network.upload_round(range(MIN_UPLOADS - 1))
    send_upload(network, MIN_UPLOADS, 2, number, is_complete=False)
    if fault == "worker":
        for process in find_processes(network, [2], "petrel-bytes"):
            process.kill()
    else:
        cluster.kill_node(2)
        cluster.start_node(2)
        cluster.wait_until_ready()
    network.upload_round([MIN_UPLOADS - 1])
    margin = timedelta(seconds=3)
    wait_until(lambda: datetime.now(UTC) > operator.get_round(number).deadline + margin)
    assert network.upload_round([MIN_UPLOADS])[0].round == number
    wait_until(lambda: operator.get_round(number).teacher_version)


@pytest.mark.parametrize("fault", ["pause", "worker_and_kill", "worker_and_restart"])
def test_close_waits_for_a_retry_whatever_the_gateway_does_next(network, fault):
    cluster, operator, number = network.cluster, network.operator, begin_round(network, 30).round
    network.upload_round(range(MIN_UPLOADS - 1))
    send_upload(network, MIN_UPLOADS, 2, number, is_complete=False)
    with ExitStack() as stack:
        if fault == "pause":
            process = psutil.Process(cluster.get_process_id(2))
            process.suspend()
            time.sleep(OUTAGE_SECONDS)
            process.resume()
        else:
            for process in find_processes(network, [2], "petrel-bytes"):
                process.kill()
            time.sleep(ABORT_SECONDS)
            cluster.kill_node(2)
            stack.callback(cluster.wait_until_ready)
            stack.callback(cluster.start_node, 2)
        if fault == "worker_and_restart":
            stack.close()
        wait_until(partial(try_upload, network, MIN_UPLOADS - 1, number))
        margin = timedelta(seconds=3)
        wait_until(lambda: datetime.now(UTC) > operator.get_round(number).deadline + margin)
        assert network.upload_round([MIN_UPLOADS])[0].round == number
        network.close_round(number)


def test_close_waits_for_a_failover_from_a_paused_node_without_attempts(network):
    operator, number = network.operator, begin_round(network, 15).round
    process = psutil.Process(network.cluster.get_process_id(2))
    process.suspend()
    try:
        for site_index in range(MIN_UPLOADS):
            wait_until(partial(try_upload, network, site_index, number))
        closed_at = wait_until(lambda: operator.get_round(number).closed_at)
        # The SDK gives a silent node up after 8 s of an upload.
        assert closed_at > operator.get_round(number).deadline + timedelta(seconds=8)
    finally:
        process.resume()


def test_close_waits_for_the_retry_of_an_attempt_whose_gateway_has_a_hung_etcd(network):
    operator, current = network.operator, begin_round(network, 25)
    number, [etcd] = current.round, find_processes(network, [2], "etcd")
    network.upload_round(range(MIN_UPLOADS - 1))
    # The node would restart its etcd after 30 s.
    wait_until(lambda: datetime.now(UTC) > current.deadline - timedelta(seconds=8))
    send_upload(network, MIN_UPLOADS, 2, number, is_complete=False)
    etcd.suspend()
    try:
        wait_until(partial(try_upload, network, MIN_UPLOADS - 1, number))
        margin = timedelta(seconds=7)  # Longer than the wait for a request without an attempt.
        wait_until(lambda: datetime.now(UTC) > operator.get_round(number).deadline + margin)
        assert send_upload(network, MIN_UPLOADS, 0, number).status == 201
    finally:
        with suppress(psutil.NoSuchProcess):
            etcd.resume()
    wait_until(lambda: operator.get_round(number).teacher_version)


async def test_wait_of_a_request_for_a_hung_etcd_is_reported_as_a_delay():
    """Such a request has no attempt, because its token is not checked yet."""

    async def measure_activity():
        return SimpleNamespace(max_wait_seconds=None, oldest_body_at=None, awaited_retries=None)

    monitor = ScheduleMonitor(None, measure_activity, lambda: True, lambda: 4)
    report = await monitor.create_report(Empty())
    assert (report.serving_seconds, report.upload_delay_seconds) == (None, 4)


async def test_close_waits_for_an_attempt_of_a_removed_gateway():
    addresses = plan_addresses(["localhost"] * 2, 20000)
    peers = SimpleNamespace(
        registry=SimpleNamespace(node_list=create_node_list(addresses, removed_nodes=[1])),
        statuses={0: None},
        refusing_nodes=set(),
        call=AsyncMock(return_value=ScheduleReport(time.time(), 1000, 0, 0, None)),
    )
    observation = await ScheduleMonitor(peers, None, None).observe_cluster()
    round_ = replace(create_round(), deadline=observation.now - timedelta(seconds=5))

    assert is_deadline_final(round_, observation, gateways={0})
    assert not is_deadline_final(round_, observation, gateways={1})


@pytest.mark.isolated
def test_coordinator_without_inodes_leaves_the_scans_to_another_node(tmp_path):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    settings = SMALL_NETWORK_SETTINGS | {"aggregation.enable_audit": True}
    cluster = LocalCluster(tmp_path / "cluster", 3, *SHAPE, settings)
    (directory := cluster.get_data_directory(0)).mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "nr_inodes=500", "none", directory], check=True)

    def count_scans(outcome):
        key = ("petrel_collusion_scans_total", outcome)
        return sum(scrape_metrics(cluster, index)[key] for index in range(3))

    def use_free_inodes():
        with suppress(OSError):
            while True:
                (directory / f"filler-{next(numbers)}").touch()
        return list_fault_details(network)

    with cluster:
        network, numbers = SmallNetwork(tmp_path, cluster), itertools.count()
        assert "no free inode" in wait_until(use_free_inodes)[0]
        for round_count in (1, 2):
            network.publish_round()
            wait_until(lambda n=round_count: count_scans("completed") >= n)


def test_coordinator_without_descriptors_is_replaced_and_named(network):
    number = begin_round(network, 600).round
    network.upload_round()
    process_id = network.cluster.get_process_id(0)
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
    try:
        assert network.close_round(number)
        expected = ["Node 0: It cannot store files: Too many open files."]
        wait_until(lambda: list_fault_details(network) == expected)
    finally:
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
    wait_until(lambda: not list_fault_details(network))


def test_node_that_missed_versions_reports_repairs_until_it_has_them(network):
    cluster, first_number = network.cluster, begin_round(network, 600).round
    process = psutil.Process(cluster.get_process_id(2))
    process.suspend()
    try:
        for number in range(first_number, first_number + 5):
            for site_index in range(MIN_UPLOADS):
                wait_until(partial(try_upload, network, site_index, number))
            version = network.close_round(number)
    finally:
        process.resume()

    def has_caught_up():
        report = network.operator.get_status().nodes[2]
        return report.latest_version == version and report.pending_repair_count == 0

    wait_until(has_caught_up)
    directory = cluster.get_data_directory(2) / "blobs"
    assert all(any(directory.glob(f"codes-{first_number + index}-*")) for index in range(5))


def test_every_gateway_avoids_nodes_that_cannot_store_files(tmp_path):
    with start_small_network(tmp_path, 5) as network:
        process_ids = [process.pid for process in find_processes(network, (3, 4), "petrel-bytes")]
        process_ids += map(network.cluster.get_process_id, (3, 4))
        with tamper_with_syncs(process_ids, "error=EIO"):
            with suppress(ProblemError):
                send_upload(network, 0, 0, 1)
            wait_until(lambda: len(list_fault_details(network)) == 2, timeout=60)
            time.sleep(3)  # Longer than the exchange of statuses.
            for node_index in (1, 2):
                assert send_upload(network, node_index, node_index, 1).status == 201
        wait_until(lambda: not list_fault_details(network))
