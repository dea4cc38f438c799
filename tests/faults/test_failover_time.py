"""The close waits for a site that faulty nodes may have held, although it has no attempt."""

import time
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from types import SimpleNamespace

import psutil
import pytest

from petrel.metadata.rounds.schedule import FAILOVER_TIME
from petrel.provisioning.node_addresses import plan_addresses
from petrel.rpc.node_list import create_node_list
from petrel.server.methods.nodes import ScheduleReport
from petrel.server.scheduling.monitor import ScheduleMonitor
from tests.admin.operator_support import wait_until
from tests.admin.small_network import start_small_network
from tests.faults.test_lost_time import MIN_UPLOADS, begin_round, find_processes, try_upload

FAULT_LEAD_TIME = timedelta(seconds=2)


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    settings = {"round.min_uploads": MIN_UPLOADS}
    with start_small_network(tmp_path_factory.mktemp("failover-time"), 5, settings) as network:
        yield network


@pytest.mark.slow
@pytest.mark.parametrize(
    ("process_name", "node_indices"), [("petrel-bytes", [4]), ("etcd", [3, 4])], ids=str
)
def test_close_waits_for_a_failover_from_each_node(network, process_name, node_indices):
    operator, current = network.operator, begin_round(network, 22)
    processes = find_processes(network, node_indices, process_name)
    network.upload_round(range(MIN_UPLOADS - 1))
    wait_until(lambda: datetime.now(UTC) > current.deadline - FAULT_LEAD_TIME)
    try:
        for process in processes:
            process.suspend()
        wait_until(partial(try_upload, network, MIN_UPLOADS - 1, current.round))
        closed_at = wait_until(lambda: operator.get_round(current.round).closed_at)
    finally:
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                process.resume()
    assert closed_at > current.deadline + len(node_indices) * FAILOVER_TIME


@pytest.mark.parametrize(
    ("fault_ages", "silent_count", "has_uploads", "round_age", "expected_count"),
    [
        ([], 0, True, 900, 0),
        ([0, 0], 0, False, 900, 2),
        ([0], 2, False, 900, 3),
        ([], 4, False, 900, 3),
        ([0], 4, False, 900, 4),
        ([0, 30], 0, False, 900, 1),
        ([0, 30, 70], 0, True, 900, 2),
        ([0, 30], 0, True, 20, 1),
        ([0] * 9, 0, False, 900, 4),
    ],
)
async def test_failovers_add_to_the_delay_of_uploads(
    fault_ages, silent_count, has_uploads, round_age, expected_count
):
    async def report_node(node_index, *_):
        fault_age = dict(enumerate(fault_ages)).get(node_index)
        return ScheduleReport(time.time(), 1000, 0, 3, None, fault_age, has_uploads)

    node_list = create_node_list(plan_addresses(["localhost"] * 9, 20000))
    peers = SimpleNamespace(
        registry=SimpleNamespace(node_list=node_list),
        statuses=dict.fromkeys(range(9 - silent_count)),
        refusing_nodes=set(),
        call=report_node,
    )
    rounds = [SimpleNamespace(opened_at=datetime.now(UTC) - timedelta(seconds=round_age))]
    monitor = ScheduleMonitor(peers, None, None, list_rounds=lambda: rounds)

    observation = await monitor.observe_cluster()

    assert observation.upload_delay == timedelta(seconds=3) + expected_count * FAILOVER_TIME
