"""Nodes recognize data directories that were put back from copies."""

import asyncio
import shutil
import ssl

import pytest
import urllib3

from petrel import Client, HistoryForkError
from petrel.etcd.supervisor import wal
from petrel.etcd.supervisor.generation_counter import (
    GENERATION_COUNTER_FILE,
    REFERENCE_COUNTER_FILE,
    GenerationCounter,
)
from petrel.etcd.supervisor.states import MemberState
from petrel.etcd.supervisor.timelines import Timeline
from petrel.protocol.errors import ConflictError
from petrel.simulation.local_cluster import LocalCluster
from tests.admin.disk_copies import copy_disks, declare_lost, roll_back_disks
from tests.admin.operator_support import run_command, wait_until
from tests.client.network import FINDING_COUNT, IMAGE_COUNT, SETTINGS, Network
from tests.metadata.member_cluster import MemberCluster, copy_sparse_file


def restart_nodes(cluster, change_directory):
    for index in range(cluster.node_count):
        cluster.kill_node(index)
    for index in range(cluster.node_count):
        change_directory(cluster.get_node_directory(index))
        cluster.start_node(index)


def copy_directory(source, destination):
    shutil.copytree(source, destination, copy_function=copy_sparse_file)


def save_copy(path):
    copy_directory(path, path.parent.with_name(path.name))


def restore_node_directory(path):
    """The reference counter goes back too, so only the inodes differ."""
    shutil.rmtree(path)
    copy_directory(path.parent.with_name(path.name), path)


def replace_volume(data_path, snapshot_path):
    """The generation counter keeps its inode, so only the reference counter differs."""
    original_path = data_path.rename(data_path.with_suffix(".newer")) / "etcd/stamp"
    copy_directory(snapshot_path, data_path)
    if (counter_path := data_path / "etcd/stamp").exists():
        original_path.write_bytes(counter_path.read_bytes())
        original_path.replace(counter_path)


def restore_volume_snapshot(path):
    replace_volume(path / "data", path.parent.with_name(path.name) / "data")


def wait_until_copies_are_refused(credentials):
    context = ssl.create_default_context(cadata=credentials.ca_certificate)

    def is_refusing(endpoint):
        try:
            response = pool.request("GET", f"{endpoint}/readyz")
        except urllib3.exceptions.HTTPError:
            return False
        assert response.status != 200, "the node serves its earlier history"
        return b"are copies" in response.data

    with urllib3.PoolManager(ssl_context=context, retries=False, timeout=5) as pool:
        wait_until(lambda: all(map(is_refusing, credentials.endpoints)))


@pytest.fixture(params=[1, 3])
def network(tmp_path, request):
    """The copies have version 1, and the cluster has version 2."""
    shape = IMAGE_COUNT, FINDING_COUNT
    with LocalCluster(tmp_path / "cluster", request.param, *shape, SETTINGS) as cluster:
        network = Network(cluster, tmp_path)
        network.publish_round()
        restart_nodes(cluster, save_copy)
        cluster.wait_until_ready()
        assert network.publish_round().version == 2
        shutil.rmtree(tmp_path / "voters")
        yield network


@pytest.mark.parametrize("restore", [restore_node_directory, restore_volume_snapshot])
def test_rollback_needs_a_declaration_and_reuses_no_version(network, restore):
    cluster = network.cluster
    restart_nodes(cluster, restore)
    wait_until_copies_are_refused(cluster.admin_credentials)
    restart_nodes(cluster, lambda _: None)
    wait_until_copies_are_refused(cluster.admin_credentials)

    declare_lost(cluster, 0, range(cluster.node_count))
    cluster.wait_until_ready()
    assert cluster.operator.get_status().fork is not None
    declare_lost(cluster, 0, range(cluster.node_count))
    run_command(cluster.admin_credentials_path, "teacher", "acknowledge-fork", "--yes")
    run_command(cluster.admin_credentials_path, "round", "resume")
    assert network.publish_round().version > 1000

    restart_nodes(cluster, lambda _: None)
    cluster.wait_until_ready()
    assert cluster.operator.get_status().fork is None


SLOW_QUORUM_CHECK = """
import asyncio, sys
if "run" in sys.orig_argv:
    from petrel.server.health import NodeHealth
    NodeHealth.check_quorum = lambda health: asyncio.sleep(600)
"""


def test_no_request_is_answered_before_the_fork_is_recorded(network, tmp_path, monkeypatch):
    cluster = network.cluster
    (tmp_path / "sitecustomize.py").write_text(SLOW_QUORUM_CHECK)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    restart_nodes(cluster, restore_volume_snapshot)
    wait_until_copies_are_refused(cluster.admin_credentials)
    declare_lost(cluster, 0, range(cluster.node_count))
    with cluster.operator.transport.override_retry_seconds(120):
        assert cluster.operator.get_fork_report() is not None


def test_return_to_the_newer_directories_needs_no_command(network):
    def put_copy_back(path):
        (path / "data").rename(path / "newer")
        (path.parent.with_name(path.name) / "data").rename(path / "data")

    def put_original_back(path):
        shutil.rmtree(path / "data")
        (path / "newer").rename(path / "data")

    restart_nodes(network.cluster, put_copy_back)
    wait_until_copies_are_refused(network.cluster.admin_credentials)
    restart_nodes(network.cluster, put_original_back)
    network.cluster.wait_until_ready()
    assert network.publish_round().version == 3


def test_snapshots_of_whole_machines_publish_only_until_a_site_contradicts_them(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, IMAGE_COUNT, FINDING_COUNT, SETTINGS) as cluster:
        network = Network(cluster, tmp_path)
        site = Client(network.add_site(), state_directory=tmp_path / "site")
        copy_disks(cluster)
        lost_version = network.publish_round().version
        assert site.get_latest_teacher().version == lost_version
        roll_back_disks(cluster)
        shutil.rmtree(tmp_path / "voters")
        assert network.publish_round().version == lost_version

        with site, pytest.raises(HistoryForkError):
            site.get_latest_teacher()

        run_command(cluster.admin_credentials_path, "teacher", "acknowledge-fork", "--yes")
        assert network.publish_round().version > lost_version


@pytest.mark.parametrize("network", [3], indirect=True)
def test_declared_loss_of_a_quorum_reuses_no_version(network):
    cluster = network.cluster
    cluster.kill_node(2)
    assert network.publish_round().version == 3
    shutil.rmtree(network.directory / "voters")
    restart_nodes(cluster, lambda path: path.name == "node-2" or shutil.rmtree(path / "data"))
    declare_lost(cluster, 2, [0, 1])
    cluster.wait_until_ready()
    assert cluster.operator.get_status().fork is not None
    run_command(cluster.admin_credentials_path, "teacher", "acknowledge-fork", "--yes")
    assert network.publish_round().version > 3


async def test_declaration_of_one_of_two_copies_is_reported_as_not_enough(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.kill(2)
        await cluster.write_receipts(0)
        old_end = wal.read_log_tail(cluster.get_etcd_path(2) / "member" / "wal").state[:2]

        def is_reference_ahead(index):
            reference_path = cluster.get_token_path(index).with_name(REFERENCE_COUNTER_FILE)
            return GenerationCounter(reference_path, reference_path).position > old_end

        await cluster.wait_until(lambda: is_reference_ahead(0) and is_reference_ahead(1))
        await cluster.kill(0, 1)
        for index in range(2):
            cluster.back_up_disk(index)
            cluster.restore_disk(index)
        cluster.start(0, 1, 2)
        for index in range(3):
            await cluster.wait_for_status(index, "[0, 1] are copies")
        supervisor = cluster.supervisors[2]

        with pytest.raises(ConflictError, match=r"not enough.*\[1\] are copies"):
            await supervisor.declare_lost([0])
        await supervisor.declare_lost([1])
        await cluster.check_receipts()


def test_directory_without_a_counter_is_current_only_with_a_new_recovery(tmp_path):
    def is_outdated(recovery_ids):
        history = {n: Timeline(name, 0, 0, ()) for n, name in enumerate(recovery_ids, 1)}
        (tmp_path / GENERATION_COUNTER_FILE).unlink(missing_ok=True)
        generation_counter = GenerationCounter(
            tmp_path / GENERATION_COUNTER_FILE, tmp_path / REFERENCE_COUNTER_FILE, history
        )
        if not generation_counter.is_outdated:
            generation_counter.mark_current()
        return generation_counter.is_outdated

    histories = ["ab", "abcd", "abe", "abf", "abf" + "g" * 100]
    for index, recovery_ids in enumerate(histories):
        assert not is_outdated(recovery_ids)
        for earlier_ids in histories[: index + 1]:
            assert is_outdated(earlier_ids) and is_outdated(earlier_ids[:-1])


@pytest.mark.parametrize("return_count", [1, 2])
async def test_copy_from_before_an_upgrade_is_current_once_the_earlier_release_has_run(
    tmp_path, return_count
):
    async with MemberCluster(tmp_path, 1) as cluster:
        counter_path = cluster.get_etcd_path(0) / GENERATION_COUNTER_FILE
        reference_path = cluster.get_token_path(0).with_name(REFERENCE_COUNTER_FILE)

        async def restart_and_write():
            cluster.start(0)
            await cluster.check_receipts()
            await cluster.write_receipts(0, count=2)
            await cluster.kill(0)

        async def run_without_counters():
            """Release 0.3.0 neither reads nor writes them."""
            hidden_path = reference_path.rename(tmp_path / "reference")
            await restart_and_write()
            counter_path.unlink()
            hidden_path.replace(reference_path)

        await cluster.kill(0)
        await run_without_counters()
        reference_path.unlink()
        cluster.back_up_disk(0)
        receipts = dict(cluster.receipts)
        for _ in range(2):
            await restart_and_write()
        cluster.restore_disk(0)
        cluster.receipts = dict(receipts)
        cluster.start(0)
        await cluster.wait_for_status(0, "are copies")
        await cluster.kill(0)

        await run_without_counters()

        if return_count == 2:
            await restart_and_write()
            cluster.restore_disk(0)
            cluster.receipts = receipts
            await run_without_counters()
            cluster.start(0)
            async with asyncio.timeout(60):
                final_states = MemberState.SERVING, MemberState.WAITING_FOR_CURRENT_DATA
                while (state := cluster.supervisors[0].get_status().state) not in final_states:
                    await asyncio.sleep(0.05)
            assert state is MemberState.SERVING
            await cluster.kill(0)
        await restart_and_write()
