"""One node's slow clock must not shorten the lost history of a fork."""

import time
from datetime import UTC, datetime
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from petrel.client.errors import ProblemError
from petrel.client.network.transport import Transport
from petrel.server.methods.nodes import ScheduleReport
from petrel.server.scheduling.monitor import ScheduleMonitor
from tests.admin.disk_copies import copy_disks, declare_lost, roll_back_disks
from tests.admin.operator_support import (
    SMALL_NETWORK_SETTINGS,
    publish_round,
    run_command,
    wait_until,
)
from tests.client.network import create_predictions
from tests.faults.test_copied_data_directories import (
    restart_nodes,
    restore_node_directory,
    save_copy,
)
from tests.faults.test_round_deadlines import FaultyCluster

pytestmark = pytest.mark.slow
CLOCK_OFFSET_SECONDS = -1800


@pytest.fixture
def cluster(tmp_path):
    with FaultyCluster(tmp_path, 2, SMALL_NETWORK_SETTINGS) as cluster:
        cluster.enrol_sites(7)
        copy_disks(cluster)
        yield cluster


def test_slow_clock_does_not_date_a_lost_rotation(cluster):
    secrets_path = cluster.get_node_directory(1) / "secrets.toml"
    old_secrets = secrets_path.read_bytes()
    run_command(cluster.admin_credentials_path, "cluster", "rotate-keys", cluster.directory)
    secrets_path.write_bytes(old_secrets)  # Only node 0 has the rotated keys.
    lost_until = datetime.now(UTC)
    cluster.set_clock_offset(0, CLOCK_OFFSET_SECONDS)

    roll_back_disks(cluster)

    assert wait_until(cluster.operator.get_fork_report).fork.detected_at >= lost_until


def test_slow_clock_does_not_date_a_lost_version(cluster):
    uploads = [(site, create_predictions(index)) for index, site in enumerate(cluster.sites[:-1])]
    publish_round(cluster.operator, uploads)
    [lost] = cluster.operator.list_teachers(1)
    lost_until = datetime.now(UTC)
    cluster.set_clock_offset(0, CLOCK_OFFSET_SECONDS)
    roll_back_disks(cluster)

    site = replace(cluster.sites[0], endpoints=[cluster.addresses[0].endpoint])
    with (
        Transport(site, retry_seconds=60) as transport,
        pytest.raises(ProblemError, match="history_forked"),
    ):
        transport.send_request("POST", "/v1/teachers/seen", json=lost)

    assert cluster.operator.get_fork_report().fork.detected_at >= lost_until


@pytest.mark.parametrize("slow_index", [0, 1])
def test_slow_clock_does_not_date_a_declared_loss(cluster, slow_index):
    restart_nodes(cluster, save_copy)
    cluster.wait_until_ready()
    lost_until = datetime.now(UTC)
    cluster.set_clock_offset(slow_index, CLOCK_OFFSET_SECONDS)
    restart_nodes(cluster, restore_node_directory)

    declare_lost(cluster, 0, range(2))

    cluster.wait_until_ready()
    assert cluster.operator.get_fork_report().fork.detected_at >= lost_until


@pytest.mark.parametrize("wrong_offset", [-1800, 1800])
async def test_outvoted_clock_does_not_date_a_fork_after_a_node_stops(wrong_offset):
    async def report_time(node_index, *_):
        return ScheduleReport(time.time() + wrong_offset * (node_index == 0), 0, 0, 0, None)

    peers = Mock(call=report_time, statuses={0, 1, 2})
    peers.registry.node_list.voters = frozenset(peers.statuses)
    monitor = ScheduleMonitor(peers, None, lambda: True)
    monitor._merge_reports = Mock()
    await monitor.observe_cluster()
    peers.statuses.remove(2)
    await monitor.observe_cluster()

    assert (await monitor.fetch_fork_time()).timestamp() == pytest.approx(time.time(), abs=600)
