"""Faults of the etcd member under a real node."""

import asyncio
import re
import shutil
import ssl
from contextlib import contextmanager

import psutil
import pytest

from petrel import Client
from petrel.etcd.client import EtcdClient
from petrel.etcd.supervisor.peer_port import PeerPort
from petrel.server.config import NodeDirectory
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.operator_support import run_command, wait_until
from tests.client.network import FINDING_COUNT, IMAGE_COUNT, SETTINGS, create_predictions
from tests.faults.testbed.tracer import trace_processes


@pytest.fixture
def cluster(tmp_path, request):
    with LocalCluster(
        tmp_path / "cluster", request.param, IMAGE_COUNT, FINDING_COUNT, SETTINGS
    ) as cluster:
        yield cluster


@contextmanager
def delay_log_writes(cluster, delay_milliseconds):
    [etcd] = [p for p in psutil.Process(cluster.get_process_id(0)).children() if p.name() == "etcd"]
    [segment] = cluster.get_data_directory(0).glob("etcd/**/*.wal")
    injection = f"--inject=write:delay_enter={delay_milliseconds}ms"
    with trace_processes([etcd.pid], "--trace=write", f"--trace-path={segment}", injection):
        yield etcd


@pytest.mark.parametrize("cluster", [1], indirect=True)
def test_receipt_of_a_single_node_survives_a_kill_during_slow_log_writes(cluster, tmp_path):
    credentials, _ = cluster.add_sites(["uploader", "absent"])
    with Client(credentials, state_directory=tmp_path / "state") as client:
        with delay_log_writes(cluster, 700) as etcd:
            receipt = client.upload_predictions(create_predictions(0))
            etcd.kill()
            cluster.kill_node(0)
        cluster.start_node(0)
        cluster.wait_until_ready()
        assert client.get_receipt(receipt.round) is not None


async def raise_space_alarm(cluster):
    certificates = NodeDirectory(cluster.get_node_directory(0)).peer_certificates
    context = certificates.create_context(ssl.Purpose.SERVER_AUTH)
    client = EtcdClient(cluster.addresses[0].etcd_client_url, context)
    try:
        request = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "1"}
        await client.call("maintenance/alarm", request, 30)
    finally:
        await client.close()


@pytest.mark.parametrize("cluster", [3], indirect=True)
@pytest.mark.parametrize("should_restart", [False, True])
def test_space_alarm_is_reported_and_cleared(cluster, tmp_path, should_restart):
    credentials, _ = cluster.add_sites(["uploader", "absent"])
    nodes = [psutil.Process(cluster.get_process_id(index)) for index in range(3)]
    for node in nodes:
        node.suspend()
    asyncio.run(raise_space_alarm(cluster))
    if should_restart:
        for index in range(3):
            cluster.kill_node(index)
        for index in range(3):
            cluster.start_node(index)
    else:
        for node in nodes:
            node.resume()
    cluster.wait_until_ready(timeout=60)
    with Client(credentials, state_directory=tmp_path / "state") as client:
        assert client.upload_predictions(create_predictions(0)).round == 1
    assert any("etcd space alarm" in cluster.get_log_path(index).read_text() for index in range(3))


@pytest.mark.parametrize("cluster", [2], indirect=True)
def test_status_names_the_remedy_after_one_of_two_disks_is_erased(cluster, tmp_path):
    credentials, _ = cluster.add_sites(["uploader", "absent"])
    admin_path = cluster.admin_credentials_path
    declaration = ("node", "declare-lost", cluster.get_node_directory(0), 1)
    with Client(credentials, state_directory=tmp_path / "state") as client:
        receipt = client.upload_predictions(create_predictions(0))
        cluster.kill_node(1)
        shutil.rmtree(cluster.get_data_directory(1))
        wait_until(lambda: "empty disks" in run_command(admin_path, *declaration, exit_code=1))
        cluster.kill_node(0)
        for index in (0, 1):
            cluster.start_node(index)
        pattern = re.compile(r"data; nodes \[1\] have no usable data\. .*declare-lost")
        wait_until(lambda: pattern.search(run_command(admin_path, "status", exit_code=1)))
        run_command(admin_path, *declaration)
        cluster.wait_until_ready()
        assert client.get_receipt(receipt.round).sha256 == receipt.sha256


@pytest.mark.parametrize("cluster", [3], indirect=True)
def test_two_members_commit_after_the_streams_between_them_are_closed(cluster):
    """etcd 3.5 needs that after a partition; test_long_partition.py shows it there."""
    certificates = NodeDirectory(cluster.get_node_directory(0)).peer_certificates
    context = certificates.create_context(ssl.Purpose.SERVER_AUTH)
    sender, receiver, _ = cluster.addresses

    async def close_streams():
        port = PeerPort(sender.etcd_peer_url, context)
        assert receiver.etcd_peer_url in await port.read_voter_ids()
        await port.close_streams(receiver.etcd_peer_url)
        await port.close()

    asyncio.run(close_streams())
    cluster.kill_node(2)
    wait_until(lambda: cluster.operator.get_status().nodes[2].state == "unreachable")
    assert len(cluster.add_sites(["site"])) == 1
